//! Calls that are of another function, by the type or the value of an argument.

use std::sync::Arc;

use arrow::datatypes::DataType;
use baton_scalars::{JSON_OR_NULL, JSON_PARTS, LOOSE_JSON_PARTS, LOWER_HEX, WRITTEN_JSON};
use datafusion_common::Result;
use datafusion_expr::{ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility};
use datafusion_sql::sqlparser::ast::{self, Ident, Spanned};

use super::{argument, bare, call, folded_path, quoted, take, text_of, values_of};

/// Their result is JSON already, and is not quoted inside other JSON.
const GIVE_JSON: [&str; 6] = [WRITTEN_JSON, "json_extract", "json_value", "to_json", "json_object", "json_array"];

/// A function of texts or maps whose name is also that of one of lists. The choice of types puts the one in its place.
#[derive(Debug, PartialEq, Eq, Hash)]
pub struct OfTextOrList {
    of_text: Arc<ScalarUDF>,
    of_list: Arc<ScalarUDF>,
    signature: Signature,
}

impl OfTextOrList {
    pub fn new(of_text: Arc<ScalarUDF>, of_list: Arc<ScalarUDF>) -> Self {
        Self { of_text, of_list, signature: Signature::variadic_any(Volatility::Immutable) }
    }

    /// The function that is meant, if `function` is one of these.
    pub fn choice<'a>(function: &ScalarUDF, arguments: impl Iterator<Item = &'a DataType>) -> Option<Arc<ScalarUDF>> {
        let own = function.inner().downcast_ref::<Self>()?;
        Some(if own.is_of_lists(arguments) { &own.of_list } else { &own.of_text }.clone())
    }

    fn is_of_lists<'a>(&self, mut arguments: impl Iterator<Item = &'a DataType>) -> bool {
        match self.name() {
            "concat" => are_lists(arguments),
            _ => arguments.next().is_some_and(DataType::is_list),
        }
    }
}

impl ScalarUDFImpl for OfTextOrList {
    fn name(&self) -> &str {
        self.of_text.name()
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        Ok(match self.of_text.return_type(&[DataType::Utf8])? {
            length if length.is_integer() && arguments[0].is_list() => DataType::Int64,
            DataType::Utf8 if self.is_of_lists(arguments.iter()) => self.of_list.return_type(arguments)?,
            other => other,
        })
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        self.of_text.invoke_with_args(call)
    }
}

/// Whether there is a list, and nothing else but NULL.
pub fn are_lists<'a>(arguments: impl Iterator<Item = &'a DataType>) -> bool {
    let mut typed = arguments.filter(|it| !it.is_null()).peekable();
    typed.peek().is_some() && typed.all(DataType::is_list)
}

/// `||` of two lists. It is `array_concat` under a name for which NULL gives NULL.
pub const JOINED_LISTS: &str = "joined lists";

#[derive(Debug, PartialEq, Eq, Hash)]
pub struct JoinedLists(pub Arc<ScalarUDF>);

impl ScalarUDFImpl for JoinedLists {
    fn name(&self) -> &str {
        JOINED_LISTS
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn coerce_types(&self, arguments: &[DataType]) -> Result<Vec<DataType>> {
        self.0.coerce_types(arguments)
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        self.0.return_type(arguments)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        self.0.invoke_with_args(call)
    }
}

/// JSON's operators and its type become calls, and a constant that decides a result's type chooses the function.
pub(super) fn choose_by_syntax(expr: &mut ast::Expr) {
    use ast::BinaryOperator::{Arrow, LongArrow};
    let called = |name, values: Vec<_>| call(Ident::new(name), values.into_iter().map(argument).collect());
    match expr {
        ast::Expr::BinaryOp { left, op: op @ (Arrow | LongArrow), right } => {
            *expr = called(
                if *op == Arrow { "json_extract" } else { "json_extract_string" },
                vec![take(left), take(right)],
            );
        }
        ast::Expr::Cast { kind, expr: text, data_type: ast::DataType::JSON, .. } => {
            if let ast::CastKind::TryCast | ast::CastKind::SafeCast = kind {
                **text = call(quoted(JSON_OR_NULL), vec![argument(take(text))]);
            }
            *expr =
                called("json_extract", vec![take(text), ast::Expr::value(ast::Value::SingleQuotedString("$".into()))]);
        }
        ast::Expr::Cast { kind, expr: json, data_type, format: None } if gives_json(json) && !is_text(data_type) => {
            return *expr = json_cast(take(json), data_type.clone(), kind.clone());
        }
        _ => {}
    }
    let ast::Expr::Function(function) = expr else { return };
    join_paths(function);
    if let Some(other) = as_in_duckdb(function) {
        return *expr = other;
    }
    let (name, second) = (folded_path(&function.name), values_of(function).and_then(|it| it.get(1).copied()));
    let suffix = match &*name {
        "json_extract" | "json_extract_string" if second.and_then(text_of).is_some_and(baton_scalars::has_wildcard) => {
            "all"
        }
        "strptime" | "try_strptime" if second.is_some_and(has_offset) => "tz",
        "to_json"
            if let Some([only]) = values_of(function).as_deref()
                && gives_json(only) =>
        {
            return *expr = (*only).clone();
        }
        "json_object" | "json_array" if let ast::FunctionArguments::List(list) = &mut function.args => {
            let step = 1 + usize::from(name == "json_object");
            for value in list.args.iter_mut().skip(step - 1).step_by(step) {
                if let ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(value)) = value
                    && !gives_json(value)
                {
                    *value = called("to_json", vec![take(value)]);
                }
            }
            return;
        }
        _ => return,
    };
    function.name = vec![Ident::with_span(function.name.span(), format!("{name}_{suffix}"))].into();
}

/// The call that gives DuckDB's value, where DataFusion's function of that name gives PostgreSQL's.
fn as_in_duckdb(function: &ast::Function) -> Option<ast::Expr> {
    let called = |name, values: &[&ast::Expr]| {
        let name = Ident { span: function.name.span(), ..quoted(name) };
        call(name, values.iter().map(|&value| argument(value.clone())).collect())
    };
    let whole = || ast::Expr::Function(function.clone());
    Some(match (&*folded_path(&function.name), &values_of(function)?[..]) {
        ("sha256", [_]) => called(LOWER_HEX, &[&whole()]),
        ("to_hex", values) => called("hex", values),
        ("string_to_array", values @ [_, _]) => called("string_split", values),
        // Only PostgreSQL has this `encode`, and so its digest is meant, which is bytes.
        ("encode", [digest, format])
            if let ast::Expr::Function(digest) = bare(digest)
                && folded_path(&digest.name) == LOWER_HEX =>
        {
            called("encode", &[values_of(digest)?.first()?, format])
        }
        _ => return None,
    })
}

/// `document -> 'a' ->> 'b'` reads the document once.
fn join_paths(outer: &mut ast::Function) -> Option<()> {
    fn parts<'a>(call: &'a ast::Function, names: &[&str]) -> Option<(&'a ast::Expr, Result<&'a str, u32>)> {
        let [document, path] = values_of(call).filter(|_| names.contains(&&*folded_path(&call.name)))?[..] else {
            return None;
        };
        let ast::Expr::Value(written) = bare(path) else { return None };
        Some((document, text_of(path).map(Ok).or_else(|| written.to_string().parse().ok().map(Err))?))
    }
    let (inner, second) = parts(outer, &["json_extract", "json_extract_string"])?;
    let ast::Expr::Function(inner) = bare(inner) else { return None };
    let (document, first) = parts(inner, &["json_extract"])?;
    let path = ast::Expr::value(ast::Value::SingleQuotedString(baton_scalars::joined_path([first, second])?));
    let arguments = vec![argument(document.clone()), argument(path)];
    let ast::FunctionArguments::List(list) = &mut outer.args else { return None };
    list.args = arguments;
    Some(())
}

fn is_text(data_type: &ast::DataType) -> bool {
    use ast::DataType::*;
    matches!(data_type, Varchar(_) | Text | String(_) | Char(_) | CharacterVarying(_) | Character(_))
}

/// The cast of JSON, in which a text loses its quotes, and an array or an object is taken apart.
pub(super) fn json_cast(json: ast::Expr, mut data_type: ast::DataType, kind: ast::CastKind) -> ast::Expr {
    standardize(&mut data_type);
    let cast = |kind, value: ast::Expr| ast::Expr::Cast {
        kind,
        expr: value.into(),
        data_type: data_type.clone(),
        format: None,
    };
    let model = cast(ast::CastKind::Cast, ast::Expr::value(ast::Value::Null));
    let name = if kind == ast::CastKind::TryCast { LOOSE_JSON_PARTS } else { JSON_PARTS };
    cast(kind, call(quoted(name), vec![argument(json), argument(model)]))
}

/// Gives DuckDB's other names for types those that DataFusion knows. What a `BIGINT` cannot hold is an error.
pub(super) fn standardize(data_type: &mut ast::DataType) {
    use ast::{ArrayElemTypeDef::SquareBracket, DataType::*};
    *data_type = match data_type {
        Array(SquareBracket(item, _)) => return standardize(item),
        Struct(fields, _) => return fields.iter_mut().for_each(|field| standardize(&mut field.field_type)),
        HugeInt | Int64 => BigInt(None),
        Int32 => Int(None),
        Int16 => SmallInt(None),
        UBigInt => BigIntUnsigned(None),
        USmallInt => SmallIntUnsigned(None),
        UTinyInt => TinyIntUnsigned(None),
        Custom(name, _) if folded_path(name) == "uinteger" => IntUnsigned(None),
        Datetime(None) => Timestamp(None, ast::TimezoneInfo::None),
        Blob(None) => Bytea,
        JSON => Text,
        _ => return,
    };
}

fn has_offset(formats: &ast::Expr) -> bool {
    super::parts::any_part(formats, |part| text_of(part).is_some_and(baton_scalars::reads_an_offset))
}

fn gives_json(value: &ast::Expr) -> bool {
    matches!(bare(value), ast::Expr::Function(function) if GIVE_JSON.contains(&&*folded_path(&function.name)))
}

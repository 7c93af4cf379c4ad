//! Since which edition each piece of syntax has had its meaning. No message quotes a constant, as a rule is a row's value.

use std::ops::ControlFlow;

use arrow::compute::kernels::cast_utils::{IntervalParseConfig, IntervalUnit, parse_interval_month_day_nano_config};
use datafusion_sql::sqlparser::ast::{self, BinaryOperator, Expr, UnaryOperator, Value, Visit, Visitor};

use super::{Changed, EDITION, Edition, constants, facts::Facts};
use crate::query::{bare, folded, folded_path, written_interval};

/// By edition.
const FUNCTIONS: [&str; EDITION as usize] = [
    "abs acos acosh array_append array_cat array_concat array_contains array_dims array_distance array_distinct \
     array_extract array_has array_has_all array_has_any array_indexof array_intersect array_length array_ndims \
     array_pop_back array_pop_front array_position array_positions array_prepend array_push_back array_remove \
     array_replace array_resize array_reverse array_slice array_sort array_to_string ascii asin asinh atan atan2 \
     atanh avg bit_length bool_and bool_or btrim cardinality cbrt ceil char_length character_length chr coalesce \
     concat concat_ws contains cos cosh cot count cume_dist date_bin date_part date_trunc datepart datetrunc decode \
     degrees dense_rank ends_with exp factorial first_value flatten floor from_unixtime gcd generate_series greatest \
     grouping initcap instr isnan iszero lag last_value lcm lead least left length levenshtein ln log log10 log2 \
     lower lpad ltrim make_array make_date make_time max md5 mean min named_struct nanvl nth_value ntile nullif \
     octet_length percent_rank pi radians range rank regexp_count regexp_instr regexp_like repeat replace reverse \
     right round row_number rpad rtrim rule_score rules_hit sha224 sha256 sha384 sha512 signum sin sinh split_part \
     sqrt starts_with stddev stddev_pop stddev_samp string_to_array strpos substr substring sum tan tanh to_hex \
     to_unixtime translate trim trunc unnest upper var_pop var_samp variance",
    "arg_max arg_min argmax argmin array_add array_agg array_any_value array_avg array_compact array_element \
     array_empty array_except array_join array_max array_min array_normalize array_product array_push_front \
     array_remove_all array_remove_n array_repeat array_replace_all array_replace_n array_scale array_subtract \
     array_sum array_union arrays_overlap arrays_zip arrow_cast arrow_try_cast arrow_typeof cast_to_type ceiling corr \
     cosine_distance covar covar_pop covar_samp date_format digest dot_product element_at empty encode find_in_set \
     get_field ifnull inner_product list_add list_any_value list_append list_avg list_cat list_compact list_concat \
     list_contains list_dims list_distance list_distinct list_element list_empty list_except list_extract list_has \
     list_has_all list_has_any list_indexof list_intersect list_join list_length list_max list_ndims list_normalize \
     list_pop_back list_pop_front list_position list_positions list_prepend list_product list_push_back \
     list_push_front list_remove list_remove_all list_remove_n list_repeat list_replace list_replace_all \
     list_replace_n list_resize list_reverse list_scale list_slice list_sort list_subtract list_sum list_to_string \
     list_union list_zip make_list make_map map map_entries map_extract map_keys map_values max_by median min_by nvl \
     nvl2 pow power predict quantile quantile_cont quantile_disc regexp_match regexp_replace regr_intercept \
     regr_slope row string_agg string_to_list struct substr_index substring_index timezone to_char to_date \
     to_local_time to_time to_timestamp to_timestamp_micros to_timestamp_millis to_timestamp_nanos \
     to_timestamp_seconds try_cast_to_type var var_population var_sample",
    "",
    "",
];

/// A longer constant has more digits than a `DOUBLE` keeps.
const MOST_PLAIN_NUMBER_BYTES: usize = 15;

/// What decides the meaning of a text, beside the text itself.
#[derive(Clone, Copy)]
pub struct Context<'a> {
    /// The workflow's own functions.
    pub declared: &'a [&'a str],
    pub facts: Facts,
}

pub fn admit(edition: Edition, context: Context, syntax: Option<&impl Visit>) -> Result<(), Changed> {
    let Some(syntax) = syntax else { return edition.admit(EDITION, "SQL that this release cannot parse") };
    let may_meet = context.facts.widens_float && context.facts.widens_quotient;
    edition.admit(if may_meet { 3 } else { 0 }, "a FLOAT beside a decimal of 18 places")?;
    syntax.visit(&mut Walk { edition, context, around: vec![] }).break_value().map_or(Ok(()), Err)
}

pub fn admit_function(edition: Edition, context: Context, body: Option<&Expr>) -> Result<(), Changed> {
    let may_be_constant = matches!(body.map(bare), Some(Expr::Value(_) | Expr::Identifier(_)));
    edition.admit(if may_be_constant { 2 } else { 1 }, "a function that may give just a constant")?;
    admit(edition, Context { facts: Facts { is_in_function: true, ..context.facts }, ..context }, body)
}

struct Walk<'a> {
    edition: Edition,
    context: Context<'a>,
    /// The expressions that the one at hand is in, outermost first.
    around: Vec<Form>,
}

/// How an expression binds its operands.
#[derive(Clone, PartialEq)]
enum Form {
    /// Brackets or keywords enclose them, or it has none.
    Enclosed,
    /// `lpad` or `rpad`, to which `'0'` is a text.
    Padding,
    Arithmetic,
    Comparison,
    /// Such as `IS NULL`, `IN` and `LIKE`.
    Test,
    Logic,
    Other(Option<BinaryOperator>),
}

impl Form {
    fn of(expr: &Expr) -> Self {
        use BinaryOperator::*;
        use Expr::*;
        match expr {
            BinaryOp { op: Plus | Minus | Multiply | Divide | Modulo, .. } => Self::Arithmetic,
            UnaryOp { op: UnaryOperator::Plus | UnaryOperator::Minus, .. } => Self::Arithmetic,
            BinaryOp { op: Eq | NotEq | Lt | LtEq | Gt | GtEq, .. } => Self::Comparison,
            BinaryOp { op: And | Or, .. } | UnaryOp { op: UnaryOperator::Not, .. } => Self::Logic,
            BinaryOp { op, .. } => Self::Other(Some(op.clone())),
            UnaryOp { .. } => Self::Other(None),
            IsNull(_) | IsNotNull(_) | IsTrue(_) | IsNotTrue(_) | IsFalse(_) | IsNotFalse(_) => Self::Test,
            IsUnknown(_) | IsNotUnknown(_) | IsDistinctFrom(..) | IsNotDistinctFrom(..) => Self::Test,
            InList { .. } | InSubquery { .. } | Between { .. } | Like { .. } | ILike { .. } | SimilarTo { .. } => {
                Self::Test
            }
            Function(call) if matches!(&*folded_path(&call.name), "lpad" | "rpad") => Self::Padding,
            _ => Self::Enclosed,
        }
    }

    /// Since when it has been an operand of `outer`, where no parentheses say so.
    fn since_inside(&self, outer: &Self) -> u32 {
        use Form::*;
        match (self, outer) {
            (Enclosed | Padding, _)
            | (_, Enclosed | Padding | Logic)
            | (Arithmetic, Arithmetic | Comparison | Test) => 0,
            (Other(Some(_)), Comparison | Test) => 0,
            (Other(Some(inner)), Other(Some(outer))) if inner == outer => 0,
            _ => 1,
        }
    }
}

impl Walk<'_> {
    fn admit(&self, expr: &Expr) -> Result<(), Changed> {
        use BinaryOperator::*;
        use Expr::*;
        let (edition, form, outer) = (self.edition, Form::of(expr), self.around.last().unwrap_or(&Form::Enclosed));
        edition.admit(form.since_inside(outer), "two kinds of operator without parentheses")?;
        let is_folded = leaves_no_trace(expr, outer) && !has_name(expr, |_| true);
        edition.admit(is_folded.into(), "a constant that becomes a text, or a part of one")?;
        constants::admit_expr(edition, self.context.facts, expr, matches!(outer, Form::Comparison | Form::Test))?;
        match expr {
            UnaryOp { op: UnaryOperator::BitwiseNot, expr }
                if matches!(**expr, BinaryOp { op: Plus | Minus | Xor, .. }) =>
            {
                edition.admit(3, "`~` before a sum")
            }
            Interval(interval) => admit_interval(edition, &written_interval(interval).unwrap_or_default()),
            Cast { data_type: ast::DataType::Interval { .. }, expr, .. }
                if !expr.to_string().starts_with('\'') || has_name(expr, |_| true) =>
            {
                edition.admit(3, "a cast to INTERVAL")
            }
            SimilarTo { pattern, escape_char: None, .. } if has_no_named_class(pattern) => Ok(()),
            SimilarTo { .. } => edition.admit(1, "SIMILAR TO"),
            _ if !matches!(form, Form::Enclosed | Form::Padding | Form::Other(_)) => Ok(()),
            Tuple(fields) if fields.iter().any(|it| matches!(bare(it), Tuple(_))) => edition.admit(2, "a row in a row"),
            Tuple(_) | Array(_) | Struct { .. } if self.context.facts.retypes_constants => {
                edition.admit(2, "a row or a list beside decimals")
            }
            Function(call)
                if self.context.facts.retypes_constants
                    && matches!(&*folded_path(&call.name), "row" | "struct" | "make_array") =>
            {
                edition.admit(2, "a row or a list beside decimals")
            }
            Subquery(query)
                if query.body.as_select().is_some_and(|it| it.from.is_empty())
                    && self.context.facts.retypes_constants =>
            {
                edition.admit(2, "a subquery without a FROM beside decimals")
            }
            Identifier(_) | CompoundIdentifier(_) | CompoundFieldAccess { .. } | Nested(_) | Case { .. } => Ok(()),
            Exists { .. } | Subquery(_) | GroupingSets(_) | Cube(_) | Rollup(_) | Array(_) => Ok(()),
            Extract { .. } | Ceil { .. } | Floor { .. } | Position { .. } | Substring { .. } | Trim { .. } => Ok(()),
            Overlay { .. } | Tuple(_) | Dictionary(_) => Ok(()),
            BinaryOp { op, .. } => {
                let since = match op {
                    StringConcat | BitwiseAnd | BitwiseOr | PGBitwiseShiftLeft | PGBitwiseShiftRight => 0,
                    PGRegexMatch | PGRegexIMatch | PGRegexNotMatch | PGRegexNotIMatch | PGLikeMatch => 0,
                    BitwiseXor | Xor | Spaceship | PGOverlap | AtArrow | ArrowAt => 1,
                    PGILikeMatch | PGNotLikeMatch | PGNotILikeMatch => 1,
                    _ => EDITION,
                };
                edition.admit(since, format_args!("`{op}`"))
            }
            UnaryOp { op: UnaryOperator::BitwiseNot, .. } => edition.admit(1, "`~`"),
            Struct { .. } | Named { .. } | Map(_) => edition.admit(1, "a struct or a map"),
            AnyOp { .. } | AllOp { .. } => edition.admit(1, "ANY or ALL"),
            AtTimeZone { .. } => edition.admit(1, "AT TIME ZONE"),
            Value(constant) => self.admit_constant(&constant.value, outer),
            TypedString(typed) => {
                self.admit_constant(&typed.value.value, &Form::Enclosed)?;
                self.admit_type(&typed.data_type)
            }
            Cast { data_type, .. } => self.admit_type(data_type),
            Function(call) => {
                let name = folded_path(&call.name);
                let since = if self.has_plain_constant(&name, call) { 0 } else { self.since_function(&name) };
                edition.admit(since, format_args!("`{name}`"))
            }
            _ => edition.admit(EDITION, "a rare form of expression"),
        }
    }

    /// These functions have changed only for other arguments.
    fn has_plain_constant(&self, name: &str, call: &ast::Function) -> bool {
        let ast::FunctionArguments::List(list) = &call.args else { return false };
        let constant = |place: usize| match list.args.get(place)? {
            ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(Expr::Value(constant))) => Some(&constant.value),
            _ => None,
        };
        match (name, constant(1), constant(2)) {
            ("to_char", Some(Value::SingleQuotedString(format)), _) => format.contains('%'),
            ("regexp_replace", _, Some(Value::SingleQuotedString(to))) => !to.contains(['$', '\\']),
            ("regexp_match", Some(Value::SingleQuotedString(pattern)), _) => {
                list.args.len() == 2 && matches_all_groups(pattern)
            }
            ("ifnull" | "nvl", Some(Value::Number(..)), _) => !self.context.facts.retypes_constants,
            ("pow" | "power", Some(Value::Number(exponent, _)), _) => exponent == "2",
            _ => false,
        }
    }

    fn since_function(&self, name: &str) -> u32 {
        let listed = FUNCTIONS.iter().position(|names| names.split_whitespace().any(|it| it == name));
        if self.context.declared.contains(&name) { 1 } else { listed.map_or(EDITION, |since| since as u32) }
    }

    fn admit_constant(&self, constant: &Value, outer: &Form) -> Result<(), Changed> {
        let edition = self.edition;
        match constant {
            Value::Null | Value::Boolean(_) | Value::Placeholder(_) => Ok(()),
            Value::Number(digits, _) => {
                let is_moderate = digits.parse().is_ok_and(|it: f64| it == 0.0 || (1e-12..1e15).contains(&it));
                let is_plain = digits.parse::<i64>().is_ok() || digits.len() <= MOST_PLAIN_NUMBER_BYTES && is_moderate;
                edition.admit((!is_plain).into(), "a constant with a fraction or many digits")
            }
            Value::SingleQuotedString(text) => {
                admit_interval(edition, text)?;
                let is_only_text =
                    [CONCATENATION, Form::Padding].contains(outer) || text.trim().parse::<f64>().is_err();
                let is_compared = matches!(outer, Form::Comparison | Form::Test)
                    && (text.parse::<i64>().is_ok() || !self.context.facts.retypes_constants);
                edition.admit((!is_only_text && !is_compared).into(), "a text that may stand for a number")?;
                let is_zoned = text.trim_start().starts_with(char::is_numeric) && baton_types::names_a_zone(text);
                edition.admit(is_zoned.into(), "a text that may name a time zone")
            }
            Value::EscapedStringLiteral(_) | Value::DollarQuotedString(_) | Value::HexStringLiteral(_) => {
                edition.admit(1, "a text in other than plain quotes")
            }
            _ => edition.admit(EDITION, "a rare form of constant"),
        }
    }

    fn admit_type(&self, data_type: &ast::DataType) -> Result<(), Changed> {
        let has_digits = matches!(data_type, ast::DataType::Timestamp(Some(_), _));
        self.edition.admit(has_digits.into(), "a TIMESTAMP with a number of digits")
    }

    /// Such a name is a column of the result, of the `FROM`, or both.
    fn admit_order(&self, query: &ast::Query) -> Result<(), Changed> {
        let ast::SetExpr::Select(select) = &*query.body else { return Ok(()) };
        let is_alias = |name: &str| {
            let is_it =
                |item: &_| matches!(item, ast::SelectItem::ExprWithAlias { alias, .. } if folded(alias) == name);
            select.projection.iter().any(is_it)
        };
        let mut keys = Vec::new();
        if let Some(ast::OrderBy { kind: ast::OrderByKind::Expressions(order), .. }) = &query.order_by {
            keys.extend(order.iter().map(|key| &key.expr));
        }
        if let Some(ast::Distinct::On(distinct)) = &select.distinct {
            keys.extend(distinct);
        }
        let has_one = keys.iter().any(|key| !matches!(key, Expr::Identifier(_)) && has_name(key, is_alias));
        let is_grouped = !matches!(&select.group_by, ast::GroupByExpr::Expressions(keys, _) if keys.is_empty());
        let since = if has_one { 1 + u32::from(is_grouped) } else { 0 };
        self.edition.admit(since, "a sort key that computes with the name of a selected column")
    }
}

/// Whether it is a constant without a class such as `\d` or `[:alpha:]`.
fn has_no_named_class(pattern: &Expr) -> bool {
    let Expr::Value(ast::ValueWithSpan { value: Value::SingleQuotedString(pattern), .. }) = pattern else {
        return false;
    };
    !pattern.contains("[:") && !pattern.split('\\').skip(1).any(|rest| rest.starts_with(char::is_alphabetic))
}

fn matches_all_groups(pattern: &str) -> bool {
    regex_syntax::parse(pattern).is_ok_and(|regex| {
        regex.properties().static_explicit_captures_len() == Some(regex.properties().explicit_captures_len())
    })
}

pub fn is_listed(function: &str) -> bool {
    FUNCTIONS.iter().any(|names| names.split_whitespace().any(|it| it == function))
}

/// Earlier editions left the text to Arrow.
fn admit_interval(edition: Edition, text: &str) -> Result<(), Changed> {
    let was = || parse_interval_month_day_nano_config(text, IntervalParseConfig::new(IntervalUnit::Second)).ok();
    let differs = text.contains('.') && baton_types::read_interval(text) != was();
    edition.admit(if differs { 3 } else { 0 }, "an interval with a part of a week, a month or a year")
}

const CONCATENATION: Form = Form::Other(Some(BinaryOperator::StringConcat));

/// Whether the graph has only its result, if it is made of constants.
fn leaves_no_trace(expr: &Expr, outer: &Form) -> bool {
    use ast::DataType::{String, Text};
    match expr {
        Expr::Cast { data_type: to, .. } if matches!(to, Text | String(_)) || to.to_string().contains("CHAR") => true,
        Expr::Extract { .. } => true,
        Expr::Function(call) => matches!(&*folded_path(&call.name), "date_part" | "datepart"),
        Expr::Value(it) => {
            *outer == CONCATENATION && matches!(&it.value, Value::Number(it, _) if it.parse::<i64>().is_err())
        }
        _ => *outer == CONCATENATION && Form::of(expr) != CONCATENATION,
    }
}

pub fn has_name(expr: &Expr, is_it: impl Fn(&str) -> bool) -> bool {
    let look = |part: &Expr| match part {
        Expr::Identifier(name) if is_it(&folded(name)) => ControlFlow::Break(()),
        Expr::CompoundIdentifier(_) if is_it(&part.to_string()) => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    };
    ast::visit_expressions(expr, look).is_break()
}

impl Visitor for Walk<'_> {
    type Break = Changed;

    fn pre_visit_query(&mut self, query: &ast::Query) -> ControlFlow<Changed> {
        self.around.push(Form::Enclosed);
        let admitted =
            self.admit_order(query).and(constants::admit_query(self.edition, self.context.facts, &query.body));
        admitted.map_or_else(ControlFlow::Break, ControlFlow::Continue)
    }

    fn pre_visit_select(&mut self, select: &ast::Select) -> ControlFlow<Changed> {
        use ast::SelectItem::{ExprWithAlias, UnnamedExpr};
        let is_computed_fraction = |item: &_| {
            matches!(item, UnnamedExpr(expr) | ExprWithAlias { expr, .. }
                if matches!(bare(expr), Expr::BinaryOp { .. }) && !has_name(expr, |_| true) && expr.to_string().contains('.'))
        };
        let has_one = self.context.facts.retypes_constants && select.projection.iter().any(is_computed_fraction);
        let admitted = self.edition.admit(if has_one { 2 } else { 0 }, "a computed constant beside decimals");
        admitted.map_or_else(ControlFlow::Break, ControlFlow::Continue)
    }

    fn post_visit_query(&mut self, _: &ast::Query) -> ControlFlow<Changed> {
        self.around.pop();
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<Changed> {
        let admitted = self.admit(expr);
        // The text of an interval is a count, as one that is compared with a number is.
        self.around.push(if let Expr::Interval(_) = expr { Form::Test } else { Form::of(expr) });
        admitted.map_or_else(ControlFlow::Break, ControlFlow::Continue)
    }

    fn post_visit_expr(&mut self, _: &Expr) -> ControlFlow<Changed> {
        self.around.pop();
        ControlFlow::Continue(())
    }
}

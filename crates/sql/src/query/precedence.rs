//! The parser's generic dialect, with the precedence that PostgreSQL and DuckDB give to operators.

use std::any::TypeId;

use datafusion_sql::sqlparser::{
    ast::{Expr, Ident, UnaryOperator, Value},
    dialect::{Dialect, GenericDialect, Precedence},
    keywords::Keyword,
    parser::{Parser, ParserError},
    tokenizer::Token,
};

use super::{argument, call, lambdas::parse_lambda, slashes::parse_divisor};

#[derive(Debug)]
pub struct StandardPrecedence;

macro_rules! as_generic {
    ($($feature:ident)*) => {
        $(fn $feature(&self) -> bool {
            GenericDialect.$feature()
        })*
    };
}

impl Dialect for StandardPrecedence {
    fn get_next_precedence(&self, parser: &Parser) -> Option<Result<u8, ParserError>> {
        use Token::*;
        // The operand of a sign is parsed at this level, and `-2 ^ 2` is 4.
        let sign = self.prec_value(Precedence::MulDivModOp);
        Some(Ok(match &parser.peek_token_ref().token {
            Caret => sign - 1,
            Mul | Div | DuckIntDiv | Mod => sign - 2,
            Word(word) if word.keyword == Keyword::DIV => sign - 2,
            StringConcat | Pipe | Ampersand | ShiftLeft | ShiftRight => self.prec_value(Precedence::PgOther),
            Tilde | TildeAsterisk | ExclamationMarkTilde | ExclamationMarkTildeAsterisk => {
                self.prec_value(Precedence::PgOther)
            }
            Eq | DoubleEq | Neq | Lt | LtEq | Gt | GtEq | Spaceship => self.prec_value(Precedence::Like) - 1,
            _ => return None,
        }))
    }

    /// `~n + 1` is `~(n + 1)`.
    fn parse_prefix(&self, parser: &mut Parser) -> Option<Result<Expr, ParserError>> {
        if let Some(divisor) = parse_divisor(parser, self.prec_value(Precedence::MulDivModOp) - 2) {
            return Some(divisor);
        } else if let Some(lambda) = parse_lambda(parser) {
            return Some(lambda);
        }
        parser.consume_token(&Token::Tilde).then(|| {
            let bits = parser.parse_subexpr(self.prec_value(Precedence::PgOther))?;
            Ok(Expr::UnaryOp { op: UnaryOperator::BitwiseNot, expr: bits.into() })
        })
    }

    /// `x IN list`, without parentheses. A text may stand for the list.
    fn parse_infix(&self, parser: &mut Parser, value: &Expr, precedence: u8) -> Option<Result<Expr, ParserError>> {
        let is = |at, keyword| matches!(&parser.peek_nth_token_ref(at).token, Token::Word(it) if it.keyword == keyword);
        let negated = is(0, Keyword::NOT);
        let after = usize::from(negated) + 1;
        let is_list = matches!(parser.peek_nth_token_ref(after).token, Token::LBracket | Token::Word(_));
        (is(after - 1, Keyword::IN) && is_list && !is(after, Keyword::UNNEST) && !is(after, Keyword::SELECT))
            .then_some(())?;
        (0..after).for_each(|_| parser.advance_token());
        let is_constant = |it: &Expr| matches!(it, Expr::Value(it) if it.value != Value::Null);
        Some(parser.parse_subexpr(precedence).map(|list| match list {
            Expr::Array(list) if !list.elem.is_empty() && list.elem.iter().all(is_constant) => {
                Expr::InList { expr: value.clone().into(), list: list.elem, negated }
            }
            list => {
                let found = call(Ident::new("contains"), vec![argument(list), argument(value.clone())]);
                if negated { Expr::UnaryOp { op: UnaryOperator::Not, expr: found.into() } } else { found }
            }
        }))
    }

    fn supports_order_by_all(&self) -> bool {
        true
    }

    fn dialect(&self) -> TypeId {
        GenericDialect.dialect()
    }

    fn is_identifier_start(&self, letter: char) -> bool {
        GenericDialect.is_identifier_start(letter)
    }

    fn is_identifier_part(&self, letter: char) -> bool {
        GenericDialect.is_identifier_part(letter)
    }

    as_generic! {
        supports_unicode_string_literal supports_array_join_syntax supports_group_by_expr
        supports_group_by_with_modifier supports_left_associative_joins_without_parens supports_connect_by
        supports_match_recognize supports_pipe_operator supports_window_function_null_treatment_arg
        supports_dictionary_syntax supports_window_clause_named_window_reference supports_select_wildcard_except
        support_map_literal_syntax allow_extract_custom allow_extract_single_quotes supports_extract_comma_syntax
        supports_parens_around_table_factor supports_values_as_table_factor supports_limit_comma
        supports_from_first_select supports_projection_trailing_commas supports_try_convert
        supports_bitwise_shift_operators supports_named_fn_args_with_assignment_operator supports_struct_literal
        supports_empty_projections supports_nested_comments supports_multiline_comment_hints
        supports_string_escape_constant supports_array_typedef_with_brackets supports_match_against
        supports_filter_during_aggregation supports_select_wildcard_exclude supports_data_type_signed_suffix
        supports_interval_options supports_quote_delimited_string supports_select_wildcard_replace
        supports_select_wildcard_ilike supports_select_wildcard_rename supports_prewhere supports_with_fill
        supports_limit_by supports_interpolate supports_settings supports_select_format
        supports_comment_optimizer_hint supports_comma_separated_trim supports_cte_without_as
        supports_select_item_multi_column_alias supports_xml_expressions supports_aliased_function_args
    }
}

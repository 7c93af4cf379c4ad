//! Carries the word `ASOF` past the parser and DataFusion, which know no such join with a plain `ON`.
//!
//! The parser has a flag for `GLOBAL` before any kind of join, which means nothing here. It stands for `ASOF`, until the
//! join's condition gets a mark.

use datafusion_common::ScalarValue;
use datafusion_expr as df;
use datafusion_sql::sqlparser::{
    ast,
    keywords::Keyword::{self, *},
    tokenizer::{Token, TokenWithSpan, Whitespace},
};

use super::{FIRST, calls::disguise};

const MARK: &str = "asof";
const KINDS: [Keyword; 7] = [LEFT, RIGHT, FULL, INNER, OUTER, SEMI, ANTI];
/// After one of these, a word is a name.
const BEFORE_NAMES: [Keyword; 7] = [FROM, JOIN, AS, ON, AND, OR, NOT];

/// Makes each `ASOF` of a join a `GLOBAL`, and drops any that was written.
pub(super) fn announce_asof(tokens: &mut [TokenWithSpan]) {
    let places = Vec::from_iter((0..tokens.len()).filter(|&at| !matches!(tokens[at].token, Token::Whitespace(_))));
    let keyword = |token: &TokenWithSpan| if let Token::Word(word) = &token.token { word.keyword } else { NoKeyword };
    for (number, &at) in places.iter().enumerate().skip(1) {
        let (own, before) = (keyword(&tokens[at]), &tokens[places[number - 1]]);
        let ends_a_table = match before.token {
            Token::Word(_) => !BEFORE_NAMES.contains(&keyword(before)),
            ref other => matches!(
                other,
                Token::RParen
                    | Token::RBracket
                    | Token::Number(..)
                    | Token::SingleQuotedString(_)
                    | Token::Placeholder(_)
            ),
        };
        let mut later = places[number + 1..].iter().map(|&at| keyword(&tokens[at]));
        if matches!(own, ASOF | GLOBAL) && ends_a_table && later.find(|word| !KINDS.contains(word)) == Some(JOIN) {
            tokens[at].token =
                if own == ASOF { Token::make_keyword("GLOBAL") } else { Token::Whitespace(Whitespace::Space) };
        }
    }
}

/// For the condition of such a join.
pub(super) fn mark_asof(condition: &mut ast::Expr) {
    disguise(condition, ast::Expr::value(ast::Value::SingleQuotedString(MARK.into())));
}

/// The condition of a join, if it has that mark.
pub fn asof_condition(filter: &df::Expr) -> Option<&df::Expr> {
    let df::Expr::ScalarFunction(call) = filter else { return None };
    let [condition, df::Expr::Literal(ScalarValue::Utf8(Some(mark)), _)] = &call.args[..] else { return None };
    (call.name() == FIRST && mark == MARK).then_some(condition)
}

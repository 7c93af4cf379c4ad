//! `LIKE` and `SIMILAR TO`.

use baton_plan::Expr;
use datafusion_common::ScalarValue;
use datafusion_expr::{Like, Operator};

use super::{Result, Site};
use crate::{
    algebra::expr::{cast, constant_of, not, test},
    sql_error::SqlError,
};

impl Site<'_, '_> {
    pub(super) fn like(&mut self, like: &Like) -> Result<Expr> {
        let operator = if like.case_insensitive { Operator::ILikeMatch } else { Operator::LikeMatch };
        match like.escape_char {
            None | Some('\\') => self.matches(like, operator, None),
            Some(escape) => self.matches(like, operator, Some(&|pattern| with_backslashes(pattern, escape))),
        }
    }

    pub(super) fn similar_to(&mut self, like: &Like) -> Result<Expr> {
        let escape = like.escape_char.unwrap_or('\\');
        self.matches(like, Operator::RegexMatch, Some(&|pattern| as_regex(pattern, escape)))
    }

    fn matches(&mut self, like: &Like, operator: Operator, translate: Option<&dyn Fn(&str) -> String>) -> Result<Expr> {
        let text = arrow::datatypes::DataType::Utf8;
        let (value, mut pattern) = (cast(self.expr(&like.expr)?, &text), cast(self.expr(&like.pattern)?, &text));
        if let Some(translate) = translate {
            let Some(ScalarValue::Utf8(written)) = constant_of(&pattern) else {
                return Err(SqlError::unsupported("SIMILAR TO or ESCAPE with a pattern that is not constant"));
            };
            pattern = Expr::literal(ScalarValue::Utf8(written.as_deref().map(translate)));
        }
        let matches = test(value, operator, pattern);
        Ok(if like.negated { not(matches) } else { matches })
    }
}

fn with_backslashes(pattern: &str, escape: char) -> String {
    let (mut translated, mut rest) = (String::new(), pattern.chars());
    while let Some(next) = rest.next() {
        match next {
            _ if next == escape => translated.extend(['\\', rest.next().unwrap_or(escape)]),
            '\\' => translated.push_str(r"\\"),
            _ => translated.push(next),
        }
    }
    translated
}

fn as_regex(pattern: &str, escape: char) -> String {
    let (mut regex, mut rest, mut in_class) = (String::new(), pattern.chars(), false);
    let literally = |character: char| format!(r"\x{{{:x}}}", character as u32);
    while let Some(next) = rest.next() {
        match next {
            _ if next == escape => match rest.next().unwrap_or(escape) {
                class if class.is_ascii_alphabetic() && class != escape => regex.extend(['\\', class]),
                other => regex += &literally(other),
            },
            '[' if in_class && rest.as_str().starts_with(':') => {
                regex.extend(['['].into_iter().chain(rest.by_ref().take_while(|it| *it != ']')).chain([']']));
                continue;
            }
            '%' if !in_class => regex += ".*",
            '_' if !in_class => regex.push('.'),
            '.' | '^' | '$' | '\\' if !in_class => regex += &literally(next),
            _ => regex.push(next),
        }
        in_class = next == '[' || in_class && next != ']';
    }
    format!("^(?s:{regex})$")
}

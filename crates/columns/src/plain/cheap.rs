//! The calls that are known to be cheap, and so may run in the worker's own process. Every other goes to a sandbox.
//!
//! A call is cheap if its time and its memory are at most a small multiple of its arguments' size, whatever their
//! values are. That size is limited in `growth.rs`. Leaving a function out of these lists costs speed and nothing else.

use arrow::datatypes::DataType;
use datafusion_expr::Operator;

use super::{Call, Function};
use crate::{Column, column::width::most_bytes};

/// A constant argument takes no room until a function repeats it for each row.
const MOST_ARGUMENTS: usize = 64;
/// Matching takes at worst one step for each pair of a pattern's state and a text's byte. So many take about a second.
const MOST_PATTERN_STEPS: usize = 1 << 26;
const MOST_PATTERN_STATES: usize = 256;
/// A search may be cut into about so many parts, between which it can be cancelled. Each compiles the pattern again.
const MOST_SEARCH_PARTS: usize = 8;

/// A replacement of at most this size makes a text at most a few times as long.
const MOST_REPLACEMENT_BYTES: usize = 8;

/// The operators that compile one side and run it over the other. All others make one pass over their operands.
pub(super) const PATTERN_OPERATORS: [Operator; 8] = {
    use Operator::*;
    [LikeMatch, NotLikeMatch, ILikeMatch, NotILikeMatch, RegexMatch, RegexNotMatch, RegexIMatch, RegexNotIMatch]
};

/// Of integers and floats. On decimals, some of them loop as often as an argument says.
const ARITHMETIC: &str = "abs acos acosh asin asinh atan atan2 atanh cbrt ceil cos cosh cot degrees exp floor gcd isnan \
    iszero lcm ln log log10 log2 nanvl pi power radians round signum sin sinh sqrt tan tanh trunc";
/// Of any arguments.
const ONE_PASS: &str = "greatest least nullif date_bin date_part date_trunc from_unixtime make_date \
    ascii bit_length character_length chr concat ends_with initcap left lower md5 octet_length reverse right sha256 \
    starts_with substr upper \
    array_element array_has array_length cardinality get_field make_array named_struct struct";
/// Without a second argument, whose letters would each be compared with each of the first.
const TRIMMING: &str = "btrim ltrim rtrim";
/// These go through their first argument once, with their second as the pattern.
const SEARCHING: &str = "contains regexp_like split_part strpos";

impl Call<'_> {
    pub(super) fn is_cheap(&self, arguments: &[Column], rows: usize) -> bool {
        let repeated_bytes = || {
            let constants = arguments.iter().zip(self.is_literal).filter(|(_, is_literal)| **is_literal);
            rows * constants.map(|(column, _)| column.slice(0, 1).written_bytes()).sum::<usize>()
        };
        match self.function {
            _ if let Some(steps) = self.search_steps(arguments) => steps <= MOST_PATTERN_STEPS,
            Function::Binary(operator) => !PATTERN_OPERATORS.contains(operator),
            Function::RoundText
            | Function::Not
            | Function::Negate
            | Function::IsNull
            | Function::InList(_)
            | Function::RangeBucket(_) => true,
            Function::Cast | Function::TryCast => match (arguments[0].data_type(), self.data_type) {
                (DataType::List(from), DataType::List(to)) => is_simple(from.data_type()) && is_simple(to.data_type()),
                (from, to) => is_simple(from) && is_simple(to),
            },
            Function::Scalar(_) if arguments.len() > MOST_ARGUMENTS || repeated_bytes() > most_bytes(rows) => false,
            Function::Scalar(function) if function.name() == "replace" => {
                let constants = self.constant_text(arguments, 1).zip(self.constant_text(arguments, 2));
                constants.is_some_and(|(from, to)| to.len() <= MOST_REPLACEMENT_BYTES.max(4 * from.len()))
            }
            Function::Scalar(function) => {
                let is_in = |names: &str| names.split(' ').any(|name| name == function.name());
                let is_number = |column: &Column| column.data_type().is_integer() || column.data_type().is_floating();
                is_in(ONE_PASS)
                    || is_in(ARITHMETIC) && arguments.iter().all(is_number)
                    || is_in(TRIMMING) && arguments.len() == 1
            }
        }
    }

    /// Whether it is a search that would be cheap for a part of its rows.
    pub(super) fn is_cheap_in_parts(&self, arguments: &[Column], rows: usize) -> bool {
        let steps = MOST_PATTERN_STEPS + 1..=MOST_SEARCH_PARTS * MOST_PATTERN_STEPS;
        rows > 1 && self.search_steps(arguments).is_some_and(|worst| steps.contains(&worst))
    }

    /// The most steps that it can take, if it is a search for a small constant pattern.
    fn search_steps(&self, arguments: &[Column]) -> Option<usize> {
        let is_search = match self.function {
            Function::Binary(operator) => PATTERN_OPERATORS.contains(operator),
            Function::Scalar(function) if function.name() == "regexp_replace" => {
                self.constant_text(arguments, 1).is_some_and(|pattern| never_looks_ahead(&pattern))
                    && self.constant_text(arguments, 2).is_some_and(|to| to.len() <= MOST_REPLACEMENT_BYTES)
            }
            Function::Scalar(function) => SEARCHING.split(' ').any(|name| name == function.name()),
            _ => false,
        };
        let is_short = |(column, &is_literal): (&Column, &bool)| {
            is_literal && column.slice(0, 1).written_bytes() <= MOST_PATTERN_STATES
        };
        let is_constant = is_search && arguments.iter().zip(self.is_literal).skip(1).all(is_short);
        search_steps(arguments.first()?, arguments.get(1).filter(|_| is_constant)?)
    }

    /// The argument at `position`, if it is a short constant text.
    fn constant_text(&self, arguments: &[Column], position: usize) -> Option<String> {
        let argument = arguments.get(position).filter(|_| self.is_literal[position])?.slice(0, 1);
        let value = (argument.written_bytes() <= MOST_PATTERN_STATES).then(|| argument.scalar(0).ok())??;
        Some(value.try_as_str()??.into())
    }
}

/// Whether a search for the pattern ends with its match, so that finding all matches takes one pass. That holds for single
/// characters and classes, of which the last may repeat, as in `[0-9]+`. With `a.*b|a`, every match costs a pass.
fn never_looks_ahead(pattern: &str) -> bool {
    !pattern.strip_suffix(['+', '*']).unwrap_or(pattern).contains(['|', '(', '{', '+', '*', '?'])
}

/// Whether a constant pattern is sure to be matched with all these texts in a moment.
pub(crate) fn is_short_search(texts: &Column, pattern: &Column) -> bool {
    search_steps(texts, pattern).is_some_and(|steps| steps <= MOST_PATTERN_STEPS)
}

fn search_steps(texts: &Column, pattern: &Column) -> Option<usize> {
    Some(pattern_states(pattern.scalar(0).ok()?.try_as_str()??)? * texts.written_bytes())
}

/// An upper bound on the states that a pattern can be in at once, if that is small. It has about one for each byte, and
/// only a counted repetition such as `{2,5}` can multiply them.
fn pattern_states(pattern: &str) -> Option<usize> {
    let repeat = |states: usize, rest: &str| {
        let mut counts = rest.split_once('}')?.0.split(',').filter(|count| !count.is_empty());
        states.checked_mul(counts.try_fold(1, |most: usize, count| Some(most.max(count.parse().ok()?)))?)
    };
    pattern.split('{').skip(1).try_fold(pattern.len(), repeat).filter(|&states| states <= MOST_PATTERN_STATES)
}

/// Whether the size of a value owes nothing to its type, as it does with a struct's names or a fixed length.
fn is_simple(data_type: &DataType) -> bool {
    !data_type.is_nested() && !matches!(data_type, DataType::FixedSizeBinary(_))
}

#[test]
fn only_a_pattern_with_few_states_is_small() {
    assert_eq!(pattern_states(r"\d{3}-\d{2,4}"), Some(13 * 3 * 4));
    for large in [r"\w{100}", "((a{9}){9}){9}", "(?x)a{1 0 0 0}", "a{99999999999999999999}"] {
        assert_eq!(pattern_states(large), None, "{large}");
    }
}

#[test]
fn only_a_pattern_that_cannot_fall_back_to_a_shorter_match_takes_one_pass() {
    assert!(["[0-9]+", r"\s+", "[^a-z]", "case [0-9a-f]*"].into_iter().all(never_looks_ahead));
    assert!(![".*[^A-Z]|[A-Z]", "a(.*b)?", "a+b+", "a{2,}"].into_iter().any(never_looks_ahead));
}

//! The calls that are known to be cheap, and so may run in the worker's own process. Every other goes to a sandbox.
//!
//! A call is cheap if its time and its memory are at most a small multiple of its arguments' size, whatever their
//! values are. That size is limited in `growth.rs`. Leaving a function out of these lists costs speed and nothing else.

use arrow::datatypes::DataType;
use datafusion_expr::Operator;

use super::Call;
use crate::{Column, column::width::most_bytes, eval::Function};

/// A constant argument takes no room until a function repeats it for each row.
const MOST_ARGUMENTS: usize = 64;
/// Matching takes at worst one step for each byte of the pattern and of the text. So many take under a second.
const MOST_PATTERN_STEPS: usize = 1 << 26;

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
    starts_with substr to_hex upper \
    array_element array_has array_length cardinality get_field make_array named_struct struct";
/// Without a second argument, whose letters would each be compared with each of the first.
const TRIMMING: &str = "btrim ltrim rtrim";
/// With a short constant to look for.
const SEARCHING: &str = "contains split_part strpos";

impl Call<'_> {
    pub(super) fn is_cheap(&self, arguments: &[Column], rows: usize) -> bool {
        let repeated_bytes = || {
            let constants = arguments.iter().zip(self.is_literal).filter(|(_, is_literal)| **is_literal);
            rows * constants.map(|(column, _)| column.slice(0, 1).written_bytes()).sum::<usize>()
        };
        match self.function {
            Function::Binary(operator) if PATTERN_OPERATORS[..4].contains(operator) => self.is_short_search(arguments),
            Function::Binary(operator) => !PATTERN_OPERATORS.contains(operator),
            Function::Not | Function::Negate | Function::IsNull | Function::InList(_) => true,
            Function::Cast | Function::TryCast => match (arguments[0].data_type(), self.data_type) {
                (DataType::List(from), DataType::List(to)) => is_simple(from.data_type()) && is_simple(to.data_type()),
                (from, to) => is_simple(from) && is_simple(to),
            },
            Function::Scalar(_) if arguments.len() > MOST_ARGUMENTS || repeated_bytes() > most_bytes(rows) => false,
            Function::Scalar(function) => {
                let is_in = |names: &str| names.split(' ').any(|name| name == function.name());
                let is_number = |column: &Column| column.data_type().is_integer() || column.data_type().is_floating();
                is_in(ONE_PASS)
                    || is_in(ARITHMETIC) && arguments.iter().all(is_number)
                    || is_in(TRIMMING) && arguments.len() == 1
                    || is_in(SEARCHING) && self.is_short_search(arguments)
            }
        }
    }

    fn is_short_search(&self, arguments: &[Column]) -> bool {
        matches!(arguments, [texts, pattern, ..] if self.is_literal[1] && is_short_search(texts, pattern))
    }
}

/// Whether a constant pattern of `LIKE` is sure to be matched with all these texts in a moment.
pub(crate) fn is_short_search(texts: &Column, pattern: &Column) -> bool {
    let pattern_bytes = pattern.slice(0, 1).written_bytes();
    pattern_bytes <= 256 && pattern_bytes.saturating_mul(texts.written_bytes()) <= MOST_PATTERN_STEPS
}

/// Whether the size of a value owes nothing to its type, as it does with a struct's names or a fixed length.
fn is_simple(data_type: &DataType) -> bool {
    !data_type.is_nested() && !matches!(data_type, DataType::FixedSizeBinary(_))
}

//! The operators of `ai.onnx.ml` that prepare features: scalers, imputers and encoders.

use super::{
    call::Call,
    math::{cast, reduced},
    tensor::{Axis, Kind, Tensor},
};
use crate::{
    Result, are_padded,
    builder::damaged,
    program::{
        arithmetic::{Op, Precision::Single},
        formulas::{Formulas, Key, Value, Value::Constant},
        refusals::Refusal,
    },
};

/// NULL is the first of these that an encoder has. They are what scikit-learn's missing texts become in a file.
const MISSING_TEXTS: [&str; 3] = ["nan", "", "None"];
/// The attributes of a `LabelEncoder` that say what an unknown key becomes.
const DEFAULTS: [&str; 4] = ["default_float", "default_int64", "default_string", "default_tensor"];

/// `None` if it is none of them.
pub(super) fn compile(call: &Call, formulas: &mut Formulas) -> Result<Option<Tensor>> {
    Ok(Some(match call.operator {
        "Scaler" => {
            let input = call.number(0)?;
            let (offset, scale) = (call.floats("offset")?, call.floats("scale")?);
            let (offset, scale) = (Tensor::list(Kind::Float, &offset)?, Tensor::list(Kind::Float, &scale)?);
            let of = input.kind.max(Kind::Float).precision();
            Tensor::zip(&[input, &offset, &scale], Kind::Float, |x| {
                let centred = formulas.map(Op::Subtract, &x[..2], of)?;
                let scaled = formulas.map(Op::Multiply, &[centred, x[2]], of)?;
                formulas.rounded(scaled, Single)
            })?
        }
        "Normalizer" => {
            let (input, norm) = (cast(call.number(0)?, Kind::Float, formulas)?, call.text("norm", "MAX")?);
            let how = ["Max", "L1", "L2"].into_iter().find(|how| how.eq_ignore_ascii_case(norm));
            let (how, axis) = (how.ok_or_else(|| damaged("its `norm` is unknown"))?, input.axis(-1)?);
            input.along(axis, &input.axes[axis..], |line| {
                let norm = reduced(how, line, Single, formulas)?;
                let is_zero = formulas.map(Op::Equal, &[norm, Constant(0.0)], Single)?;
                let divisor = formulas.map(Op::Add, &[norm, is_zero], Single)?;
                line.iter().map(|&value| formulas.map(Op::Divide, &[value, divisor], Single)).collect()
            })?
        }
        "Binarizer" => {
            let (input, threshold) = (call.number(0)?, Constant(call.float("threshold", 0.0)?));
            input.values.iter().try_for_each(|&value| formulas.need(value, Refusal::NanAtBinarizer))?;
            Tensor::zip(&[input], input.kind, |x| formulas.map(Op::Less, &[threshold, x[0]], input.kind.precision()))?
        }
        "Imputer" => impute(call, formulas)?,
        "OneHotEncoder" => one_hot(call, formulas)?,
        "LabelEncoder" => encode(call, formulas)?,
        _ => return Ok(None),
    }))
}

fn impute(call: &Call, formulas: &mut Formulas) -> Result<Tensor> {
    let input = call.number(0)?;
    let floats = (call.floats("imputed_value_floats")?, call.float("replaced_value_float", 0.0)?);
    let integers = (exact(call.integers("imputed_value_int64s")?)?, call.integer("replaced_value_int64", 0)? as f64);
    let (is_whole, of) = (floats.0.is_empty(), input.kind.precision());
    let (imputed, replaced) = if is_whole { integers } else { floats };
    Tensor::zip(&[input, &Tensor::list(input.kind, &imputed)?], input.kind, |x| {
        // ONNX has no integer that is NULL, so that is missing too.
        let value = if replaced.is_nan() || is_whole { formulas.map(Op::OrElse, x, of)? } else { x[0] };
        if replaced.is_nan() {
            return Ok(value);
        }
        let is_replaced = formulas.map(Op::Equal, &[value, Constant(replaced)], of)?;
        formulas.map(Op::Choose, &[is_replaced, x[1], value], of)
    })
}

fn one_hot(call: &Call, formulas: &mut Formulas) -> Result<Tensor> {
    let (input, texts, integers) = (call.operand(0)?, call.texts("cats_strings")?, call.integers("cats_int64s")?);
    let (input, count, keys) = match input.kind {
        Kind::Text => (input.clone(), texts.len(), text_keys(&texts, formulas)),
        _ => (cast(input, Kind::Integer, formulas)?, integers.len(), exact(integers)?.into_iter().zip(0..).collect()),
    };
    let (allows_others, last) = (call.integer("zeros", 1)? != 0, input.axes.len());
    input
        .reshaped([&input.axes[..], &[Axis::Of(1)]].concat())?
        .along(last, &[Axis::Of(count)], |x| {
            let place = formulas.place(x[0], &keys, count as u32, input.kind.precision())?;
            if !allows_others {
                need_known(place, count, Refusal::UnknownCategory, formulas)?;
            }
            Ok((0..count as u32).map(|code| Value::Is(place, code)).collect())
        })
        .map(|encoded| Tensor { kind: Kind::Float, ..encoded })
}

fn encode(call: &Call, formulas: &mut Formulas) -> Result<Tensor> {
    let (input, texts) = (call.operand(0)?, call.texts("keys_strings")?);
    let mut numbers = [call.floats("keys_floats")?, exact(call.integers("keys_int64s")?)?].concat();
    numbers.extend(call.tensor("keys_tensor", formulas)?.map_or(Ok(Vec::new()), |it| it.constants())?);
    let count = texts.len() + numbers.len();
    if !texts.is_empty() && (input.kind != Kind::Text || !numbers.is_empty()) {
        return Err(damaged("its keys do not have the type of its input"));
    }
    let keys = if texts.is_empty() { numbers.into_iter().zip(0..).collect() } else { text_keys(&texts, formulas) };

    let defaults = (call.float("default_float", -0.0)?, call.integer("default_int64", -1)? as f64);
    let (default_text, default_tensor) =
        (call.text("default_string", "_Unused")?, call.tensor("default_tensor", formulas)?);
    let (floats, integers) = (call.floats("values_floats")?, exact(call.integers("values_int64s")?)?);
    let (kind, mut entries) = match call.tensor("values_tensor", formulas)? {
        Some(values) => (values.kind, values.constants()?),
        None if !floats.is_empty() => (Kind::Float, floats),
        None if !integers.is_empty() => (Kind::Integer, integers),
        None => (Kind::Text, call.texts("values_strings")?.into_iter().map(|text| formulas.code(text)).collect()),
    };
    if entries.len() != count || count == 0 {
        return Err(damaged("it has not as many values as keys"));
    }
    entries.push(match (default_tensor, kind) {
        (Some(default), _) => default.constants()?[0],
        (None, Kind::Text) => formulas.code(default_text),
        (None, Kind::Integer) => defaults.1,
        (None, _) => defaults.0,
    });
    // scikit-learn's encoders are exported without a default just if they refuse what they do not know.
    let has_default = DEFAULTS.iter().any(|name| call.attribute(name).is_some());
    Tensor::zip(&[input], kind, |x| match x[0] {
        Value::Slot(_) if !has_default => {
            let place = formulas.place(x[0], &keys, count as u32, input.kind.precision())?;
            need_known(place, count, Refusal::UnknownLabel, formulas)?;
            formulas.table(Key::Place(place), entries.clone())
        }
        value => formulas.look_up(value, &keys, &entries, input.kind.precision()),
    })
}

/// Refuses the rows whose `place` is none of so many keys'.
fn need_known(place: u32, keys: usize, refusal: Refusal, formulas: &mut Formulas) -> Result<()> {
    let known = formulas.table(Key::Place(place), [vec![0.0; keys], vec![f64::NAN]].concat())?;
    formulas.need(known, refusal)
}

/// The codes that stand for each, with its place.
fn text_keys(texts: &[&str], formulas: &mut Formulas) -> Vec<(f64, u32)> {
    let unpadded =
        texts.iter().map(|text| text.trim_end_matches(' ')).zip(0..).take(usize::from(are_padded(texts)) * texts.len());
    let all = unpadded.chain(texts.iter().copied().zip(0..));
    let missing = MISSING_TEXTS.iter().find_map(|missing| texts.iter().rposition(|text| text == missing));
    all.map(|(text, place)| (formulas.code(text), place)).chain(missing.map(|at| (f64::NAN, at as u32))).collect()
}

pub(super) fn exact(integers: Vec<i64>) -> Result<Vec<f64>> {
    let exact = |it: i64| (it.unsigned_abs() >> f64::MANTISSA_DIGITS == 0).then_some(it as f64);
    integers
        .into_iter()
        .map(exact)
        .collect::<Option<_>>()
        .ok_or("has integers beyond 2^53; train it on them as texts".into())
}

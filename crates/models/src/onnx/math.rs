//! The operators of ONNX's own domain that compute.

use super::{
    call::Call,
    tensor::{Axis, Kind, MIXES_ROWS, Tensor},
};
use crate::{
    Result,
    builder::damaged,
    program::{
        arithmetic::{Op, Precision},
        formulas::{Formulas, Value, Value::Constant},
    },
};

/// `None` if it is none of them.
pub(super) fn compile(call: &Call, formulas: &mut Formulas) -> Result<Option<Tensor>> {
    Ok(Some(match call.operator {
        "Cast" => cast(call.operand(0)?, Kind::numbered(call.integer("to", 0)?)?, formulas)?,
        "MatMul" => product(call.number(0)?, call.number(1)?, false, formulas)?,
        "Gemm" => gemm(call, formulas)?,
        "Softmax" => {
            let input = call.number(0)?;
            // With more axes its meaning depends on its version.
            if input.axes.len() != 2 {
                return Err("has other than two axes".into());
            }
            let axis = input.axis(call.integer("axis", 1)?)?;
            input.along(axis, &input.axes[axis..=axis], |line| softmax(line, input.kind.precision(), formulas))?
        }
        "ArgMax" => {
            let input = call.number(0)?;
            let (axis, new) = (input.axis(call.integer("axis", 0)?)?, kept_axes(call)?);
            if call.integer("select_last_index", 0)? != 0 {
                return Err("has `select_last_index`".into());
            }
            let places = input.along(axis, new, |line| Ok(vec![arg_max(line, input.kind.precision(), formulas)?]))?;
            Tensor { kind: Kind::Integer, ..places }
        }
        "ReduceSum" | "ReduceMean" | "ReduceMax" | "ReduceMin" | "ReduceSumSquare" | "ReduceL1" | "ReduceL2" => {
            reduce(call, formulas)?
        }
        _ => return by_element(call, formulas),
    }))
}

fn by_element(call: &Call, formulas: &mut Formulas) -> Result<Option<Tensor>> {
    use Op::*;
    type Formula<'a> = &'a dyn Fn(&mut Formulas, &[Value], Precision) -> Result<Value>;
    let plain = |op| move |formulas: &mut Formulas, values: &[Value], of| formulas.map(op, values, of);
    let swapped = |op| move |formulas: &mut Formulas, x: &[Value], of| formulas.map(op, &[x[1], x[0]], of);
    let with = |op, y| move |formulas: &mut Formulas, x: &[Value], of| formulas.map(op, &[x[0], Constant(y)], of);
    let all = |op| move |formulas: &mut Formulas, values: &[Value], of| formulas.reduce(op, values, of);
    let given = Vec::from_iter(call.operands.iter().flatten().map(|it| &**it));
    let kind = given.iter().map(|it| it.kind).max().unwrap_or(Kind::Float);
    let option =
        |operator, name, default| if call.operator == operator { call.float(name, default) } else { Ok(default) };
    let alpha = option("LeakyRelu", "alpha", 0.01)?;
    let (least, most) = (option("Clip", "min", f64::NEG_INFINITY)?, option("Clip", "max", f64::INFINITY)?);
    let (count, formula): (usize, Formula) = match call.operator {
        "Abs" => (1, &plain(Abs)),
        "Sqrt" => (1, &plain(Sqrt)),
        "Exp" => (1, &plain(Exp)),
        "Log" => (1, &plain(Log)),
        "Tanh" => (1, &plain(Tanh)),
        "Sigmoid" => (1, &plain(Sigmoid)),
        "Neg" => (1, &with(Multiply, -1.0)),
        "Relu" => (1, &with(Max, 0.0)),
        "Not" => (1, &with(Equal, 0.0)),
        "Reciprocal" => (1, &|formulas, x, of| formulas.map(Divide, &[Constant(1.0), x[0]], of)),
        "IsNaN" => (1, &|formulas, x, of| {
            let is_number = formulas.map(Equal, &[x[0], x[0]], of)?;
            formulas.map(Equal, &[is_number, Constant(0.0)], of)
        }),
        "LeakyRelu" => (1, &|formulas, x, of| {
            let is_negative = formulas.map(Less, &[x[0], Constant(0.0)], of)?;
            let leaked = formulas.map(Multiply, &[x[0], Constant(alpha)], of)?;
            formulas.map(Choose, &[is_negative, leaked, x[0]], of)
        }),
        "Add" => (2, &plain(Add)),
        "Sub" => (2, &plain(Subtract)),
        "Mul" | "And" => (2, &plain(Multiply)),
        "Div" if kind == Kind::Integer => (2, &|formulas, x, _| formulas.quotient(x[0], x[1])),
        "Div" => (2, &plain(Divide)),
        "Pow" => (2, &plain(Power)),
        "Or" => (2, &plain(Max)),
        "Equal" => (2, &plain(Equal)),
        "Less" => (2, &plain(Less)),
        "LessOrEqual" => (2, &plain(AtMost)),
        "Greater" => (2, &swapped(Less)),
        "GreaterOrEqual" => (2, &swapped(AtMost)),
        "Where" => (3, &plain(Choose)),
        "Sum" => (given.len(), &all(Add)),
        "Max" => (given.len(), &all(Max)),
        "Min" => (given.len(), &all(Min)),
        "Clip" => (given.len().max(1), &|formulas, x, of| {
            let mut limits = x[1..].iter().copied();
            let mut limit = |at, default| call.optional(at).and_then(|_| limits.next()).unwrap_or(Constant(default));
            let raised = formulas.map(Max, &[x[0], limit(1, least)], of)?;
            formulas.map(Min, &[raised, limit(2, most)], of)
        }),
        _ => return Ok(None),
    };
    // Two texts that the file does not name have one code, so only a constant can be compared.
    let takes_texts =
        call.operator == "Where" || call.operator == "Equal" && given.iter().any(|it| it.constants().is_ok());
    if count != given.len() {
        return Err(damaged("it has too few or too many operands"));
    } else if kind == Kind::Text && !takes_texts {
        return Err("takes a text for a number".into());
    }
    let is_test = ["Equal", "Less", "Greater", "IsNaN"].iter().any(|test| call.operator.starts_with(test));
    let result = if is_test { Kind::Boolean } else { kind };
    Tensor::zip(&given, result, |values| formula(formulas, values, kind.precision())).map(Some)
}

pub(super) fn cast(input: &Tensor, kind: Kind, formulas: &mut Formulas) -> Result<Tensor> {
    let of = input.kind.precision();
    Tensor::zip(&[input], kind, |x| match (input.kind, kind) {
        _ if input.kind == kind => Ok(x[0]),
        (Kind::Integer, Kind::Text) => formulas.spelled(x[0]),
        (Kind::Text, _) | (_, Kind::Text) => Err("casts between a text and a number".into()),
        (Kind::Boolean, _) | (_, Kind::Double) => Ok(x[0]),
        (_, Kind::Float) => formulas.rounded(x[0], Precision::Single),
        (_, Kind::Integer) => formulas.map(Op::Truncate, x, of),
        (_, Kind::Boolean) => {
            let is_zero = formulas.map(Op::Equal, &[x[0], Constant(0.0)], of)?;
            formulas.map(Op::Equal, &[is_zero, Constant(0.0)], of)
        }
    })
}

/// The `weights` have a row for each input, or if they are transposed, for each output.
pub(super) fn product(
    input: &Tensor,
    weights: &Tensor,
    is_transposed: bool,
    formulas: &mut Formulas,
) -> Result<Tensor> {
    let (numbers, inputs) = (weights.constants()?, input.width()?);
    let new = match weights.axes[..] {
        [rows] if rows == Axis::Of(inputs) => None,
        [rows, columns] if !is_transposed && rows == Axis::Of(inputs) => Some(columns),
        [rows, columns] if is_transposed && columns == Axis::Of(inputs) => Some(rows),
        _ => return Err(damaged("its weights do not fit its inputs")),
    };
    if new.is_some_and(|axis| axis.has_rows()) {
        return Err(MIXES_ROWS.into());
    }
    let (outputs, of) = (numbers.len() / inputs, input.kind.precision());
    let weight =
        |input, output| numbers[if is_transposed { output * inputs + input } else { input * outputs + output }];
    input.along(input.axes.len() - 1, new.as_slice(), |line| formulas.dense(line, outputs, weight, of))
}

fn gemm(call: &Call, formulas: &mut Formulas) -> Result<Tensor> {
    if call.integer("transA", 0)? != 0 {
        return Err(MIXES_ROWS.into());
    }
    let sums = product(call.number(0)?, call.number(1)?, call.integer("transB", 0)? != 0, formulas)?;
    let (factors, of) = ([call.float("alpha", 1.0)?, call.float("beta", 1.0)?], sums.kind.precision());
    Tensor::zip(&Vec::from_iter([&sums].into_iter().chain(call.optional(2))), sums.kind, |terms| {
        let scaled = |(&term, factor)| match factor {
            1.0 => Ok(term),
            _ => formulas.map(Op::Multiply, &[term, Constant(factor)], of),
        };
        let terms = terms.iter().zip(factors).map(scaled).collect::<Result<Vec<_>>>()?;
        formulas.reduce(Op::Add, &terms, of)
    })
}

pub(super) fn softmax(line: &[Value], of: Precision, formulas: &mut Formulas) -> Result<Vec<Value>> {
    let greatest = formulas.reduce(Op::Max, line, of)?;
    let mut power =
        |&value| formulas.map(Op::Subtract, &[value, greatest], of).and_then(|it| formulas.map(Op::Exp, &[it], of));
    let powers = line.iter().map(&mut power).collect::<Result<Vec<_>>>()?;
    let total = formulas.reduce(Op::Add, &powers, of)?;
    powers.into_iter().map(|power| formulas.map(Op::Divide, &[power, total], of)).collect()
}

/// The position of the first of the greatest.
pub(super) fn arg_max(line: &[Value], of: Precision, formulas: &mut Formulas) -> Result<Value> {
    let (mut greatest, mut place) = (line[0], Constant(0.0));
    for (at, &value) in line.iter().enumerate().skip(1) {
        let is_greater = formulas.map(Op::Less, &[greatest, value], of)?;
        place = formulas.map(Op::Choose, &[is_greater, Constant(at as f64), place], of)?;
        greatest = formulas.map(Op::Max, &[greatest, value], of)?;
    }
    Ok(place)
}

fn kept_axes(call: &Call) -> Result<&'static [Axis]> {
    Ok(if call.integer("keepdims", 1)? == 0 { &[] } else { &[Axis::Of(1)] })
}

fn reduce(call: &Call, formulas: &mut Formulas) -> Result<Tensor> {
    let (input, _) = (call.number(0)?, call.attribute("noop_with_empty_axes"));
    let [axis] = call.indices("axes", 1)?[..] else { return Err("reduces other than one axis".into()) };
    let (how, of) = (&call.operator["Reduce".len()..], input.kind.precision());
    input.along(input.axis(axis)?, kept_axes(call)?, |line| Ok(vec![reduced(how, line, of, formulas)?]))
}

/// As by the operator whose name is `Reduce` and then `how`.
pub(super) fn reduced(how: &str, line: &[Value], of: Precision, formulas: &mut Formulas) -> Result<Value> {
    let term = |&value| match how {
        "L1" => formulas.map(Op::Abs, &[value], of),
        "L2" | "SumSquare" => formulas.map(Op::Multiply, &[value, value], of),
        _ => Ok(value),
    };
    let terms = line.iter().map(term).collect::<Result<Vec<_>>>()?;
    let op = [("Max", Op::Max), ("Min", Op::Min)].into_iter().find(|it| it.0 == how).map_or(Op::Add, |it| it.1);
    let total = formulas.reduce(op, &terms, of)?;
    match how {
        "Mean" => formulas.map(Op::Divide, &[total, Constant(line.len() as f64)], of),
        "L2" => formulas.map(Op::Sqrt, &[total], of),
        _ => Ok(total),
    }
}

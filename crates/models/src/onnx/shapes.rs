//! The operators that only make, move or choose elements.

use super::{
    call::Call,
    tensor::{Axis, Kind, MIXES_ROWS, Tensor, position, size},
};
use crate::{
    Result,
    builder::damaged,
    program::formulas::{Formulas, Value},
};

/// What `Shape` gives for the number of rows. No integer of a file is read as this.
const ROWS: f64 = f64::INFINITY;

/// Whether a tensor is a shape with the number of rows, which no row's result may depend on.
pub(super) fn counts_rows(tensor: &Tensor) -> bool {
    tensor.kind == Kind::Integer && tensor.values.iter().any(|value| matches!(value, Value::Constant(ROWS)))
}

/// `None` if it is none of them.
pub(super) fn compile(call: &Call, formulas: &mut Formulas) -> Result<Option<Tensor>> {
    let input = || call.operand(0);
    Ok(Some(match call.operator {
        "Identity" => input()?.clone(),
        "ZipMap" => {
            _ = (call.attribute("classlabels_int64s"), call.attribute("classlabels_strings"));
            input()?.clone()
        }
        "Constant" => call.tensor("value", formulas)?.ok_or("has no `value`")?,
        "Shape" if input()?.axes.iter().any(|axis| matches!(axis, Axis::Flattened(_))) => return Err(MIXES_ROWS.into()),
        "Shape" => {
            let length = |axis: &Axis| if let Axis::Of(length) = axis { *length as f64 } else { ROWS };
            Tensor::list(Kind::Integer, &Vec::from_iter(input()?.axes.iter().map(length)))?
        }
        "ConstantOfShape" => {
            let value = call.tensor("value", formulas)?.map_or_else(|| Tensor::list(Kind::Float, &[0.0]), Ok)?;
            Tensor::new(value.kind, input()?.constants()?.into_iter().map(axis_of).collect(), |_| Ok(value.values[0]))?
        }
        "Reshape" => reshape(input()?, &call.operand(1)?.constants()?, call.integer("allowzero", 0)? != 0)?,
        "Flatten" => {
            let (axes, given) = (&input()?.axes, call.integer("axis", 1)?);
            let (outer, inner) = axes.split_at(position(given, axes.len() + usize::from(given >= 0))?);
            let merged = |axes: &[Axis]| match size(axes) {
                length if !axes.iter().any(Axis::has_rows) => Axis::Of(length),
                1 => Axis::Rows,
                length => Axis::Flattened(length),
            };
            input()?.reshaped(vec![merged(outer), merged(inner)])?
        }
        "Squeeze" => {
            let (input, given) = (input()?, call.indices("axes", 1)?);
            let named = given.iter().map(|&axis| input.axis(axis)).collect::<Result<Vec<_>>>()?;
            let stays =
                |at: &usize| if named.is_empty() { input.axes[*at] != Axis::Of(1) } else { !named.contains(at) };
            input.reshaped((0..input.axes.len()).filter(stays).map(|at| input.axes[at]).collect())?
        }
        "Unsqueeze" => {
            let (input, given) = (input()?, call.indices("axes", 1)?);
            let mut is_new = vec![false; input.axes.len() + given.len()];
            given.iter().try_for_each(|&axis| position(axis, is_new.len()).map(|at| is_new[at] = true))?;
            let mut old = input.axes.iter().copied();
            input
                .reshaped(is_new.iter().filter_map(|new| if *new { Some(Axis::Of(1)) } else { old.next() }).collect())?
        }
        "Concat" => concat(call)?,
        "Gather" if call.operand(1)?.constants().is_err() && input()?.axes.len() == 1 => {
            let (entries, _) = (input()?.constants()?, input()?.axis(call.integer("axis", 0)?)?);
            Tensor::zip(&[call.number(1)?], input()?.kind, |position| formulas.entry(position[0], &entries))?
        }
        "Gather" => gather(input()?, call.integer("axis", 0)?, &call.operand(1)?.axes, &call.indices("", 1)?)?,
        "ArrayFeatureExtractor" => {
            let indices = call.indices("", 1)?;
            let new = [Axis::Of(1), Axis::Of(indices.len())];
            gather(input()?, -1, &new[usize::from(input()?.axes.len() > 1)..], &indices)?
        }
        "Slice" => slice(call)?,
        _ => return Ok(None),
    }))
}

fn axis_of(length: f64) -> Axis {
    if length == ROWS { Axis::Rows } else { Axis::Of(length as usize) }
}

fn reshape(input: &Tensor, lengths: &[f64], is_zero_empty: bool) -> Result<Tensor> {
    let axis = |(at, &length): (usize, &f64)| match length {
        -1.0 => Axis::Of(1),
        0.0 if !is_zero_empty => input.axes.get(at).copied().unwrap_or(Axis::Of(0)),
        _ => axis_of(length),
    };
    let mut axes = Vec::from_iter(lengths.iter().enumerate().map(axis));
    if let Some(open) = lengths.iter().position(|length| *length == -1.0) {
        let lacks_rows = input.axes.iter().any(Axis::has_rows) && !axes.iter().any(Axis::has_rows);
        axes[open] = if lacks_rows { Axis::Rows } else { Axis::Of(input.values.len() / size(&axes).max(1)) };
    }
    input.reshaped(axes)
}

fn concat(call: &Call) -> Result<Tensor> {
    let first = call.operand(0)?;
    let (axis, all) = (first.axis(call.integer("axis", 1)?)?, Vec::from_iter(call.operands.iter().flatten()));
    let fits = |part: &Tensor| {
        let mut pairs = part.axes.iter().zip(&first.axes).enumerate();
        (part.axes.len(), part.kind == Kind::Text) == (first.axes.len(), first.kind == Kind::Text)
            && pairs.all(|(at, (own, other))| if at == axis { !own.has_rows() } else { own == other })
    };
    if !all.iter().all(|part| fits(part)) {
        return Err(damaged("the shapes or the types of its operands differ"));
    }
    let (mut axes, mut values) = (first.axes.clone(), Vec::new());
    axes[axis] = Axis::Of(all.iter().map(|part| part.axes[axis].length()).sum());
    for outer in 0..size(&axes[..axis]) {
        all.iter().for_each(|part| {
            values.extend(part.values.chunks(size(&part.axes[axis..])).nth(outer).into_iter().flatten())
        });
    }
    Tensor::of(all.iter().map(|part| part.kind).fold(first.kind, Ord::max), axes, &values)
}

fn gather(input: &Tensor, axis: i64, new: &[Axis], indices: &[i64]) -> Result<Tensor> {
    let chosen = |line: &[Value]| indices.iter().map(|&index| Ok(line[position(index, line.len())?])).collect();
    input.along(input.axis(axis)?, new, chosen)
}

fn slice(call: &Call) -> Result<Tensor> {
    let (starts, ends, axes) = (call.indices("starts", 1)?, call.indices("ends", 2)?, call.indices("axes", 3)?);
    let mut result = call.operand(0)?.clone();
    if call.indices("", 4)?.iter().any(|step| *step != 1) {
        return Err("has `steps` other than 1".into());
    } else if starts.len() != ends.len() || starts.len() > result.axes.len() {
        return Err(damaged("its starts and ends do not fit its axes"));
    }
    for (at, (start, end)) in starts.into_iter().zip(ends).enumerate() {
        let axis = result.axis(axes.get(at).copied().unwrap_or(at as i64))?;
        let length = result.axes[axis].length() as i64;
        let [start, end] = [start, end].map(|it| (if it < 0 { it + length } else { it }).clamp(0, length));
        let indices = Vec::from_iter(start..end);
        result = gather(&result, axis as i64, &[Axis::Of(indices.len())], &indices)?;
    }
    Ok(result)
}

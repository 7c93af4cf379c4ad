//! A column of floats that is known by how it is computed, and that nobody has read yet.
//!
//! A batch of floats is a quarter of a megabyte, so a few steps of arithmetic would fill the second-level cache with
//! values that are read once. A formula puts its step off, and [`super::program`] runs all steps in registers.

use std::sync::{Arc, OnceLock};

use arrow::{buffer::NullBuffer, datatypes::DataType};

use super::{Column, Form, Ints, Recipe, Stored, tiles};
use crate::simd::{Kernel, Op, Words};

/// A longer chain of formulas is written out. That bounds the depth of the stack, and the columns that it keeps alive.
const MOST_DEPTH: usize = 96;

pub(super) struct Formula {
    pub step: Step,
    /// Each has floats.
    pub arguments: Vec<Column>,
    pub nulls: Option<NullBuffer>,
    depth: usize,
}

/// How a formula follows from its arguments.
#[derive(Clone)]
pub(crate) enum Step {
    /// An instruction, with the first argument in the accumulator, and the second as its operand if it has one.
    Apply(Op),
    /// These integers. It has no argument.
    Cast(Ints),
    /// The first argument in the rows whose bit is set, and the second in the rest.
    Blend(Words),
    Call(Arc<Kernel>),
}

impl Step {
    /// About how many additions it is worth.
    pub(super) fn effort(&self) -> usize {
        match self {
            Self::Apply(Op::Exp | Op::Ln) => 60,
            Self::Apply(Op::Divide | Op::Root) | Self::Call(_) => 10,
            Self::Apply(Op::DivideInts | Op::Least | Op::Greatest | Op::Sign) => 4,
            Self::Cast(_) | Self::Blend(_) => 2,
            Self::Apply(_) => 1,
        }
    }
}

impl Column {
    /// `step` of the `arguments`, once it is read.
    pub(crate) fn formula(step: Step, arguments: &[&Column], nulls: Option<NullBuffer>) -> Self {
        if let Some(once) = Self::of_one_round(&step, arguments).filter(|_| nulls.is_none()) {
            return once;
        }
        let rows = if let Step::Cast(ints) = &step { ints.len() } else { arguments[0].rows() };
        let depth = 1 + arguments.iter().map(|argument| argument.depth()).max().unwrap_or(0);
        let is_cast = |x: &Column| x.as_unread_formula().is_some_and(|formula| matches!(formula.step, Step::Cast(_)));
        let (step, arguments) = match (step, arguments) {
            (Step::Apply(Op::Multiply), [x, y]) if x.ptr_eq(y) => (Step::Apply(Op::Square), &arguments[..1]),
            (Step::Apply(Op::Divide), [x, _]) if is_cast(x) => (Step::Apply(Op::DivideInts), arguments),
            other => other,
        };
        let arguments = arguments.iter().map(|argument| argument.without_spent_formula()).collect();
        let formula = Formula { step, arguments, nulls: nulls.filter(|nulls| nulls.null_count() > 0), depth };
        let mut column = [Self::deferred(DataType::Float64, rows, Recipe::Formula(Box::new(formula)))];
        if depth > MOST_DEPTH {
            Self::write_out(&mut column);
        }
        let [column] = column;
        column
    }

    /// The longest chain of formulas that reading it would compute.
    fn depth(&self) -> usize {
        let sources = std::iter::successors(Some(self), |column| Some(column.as_unread_take()?.0));
        sources.last().and_then(Self::as_unread_formula).map_or(0, |formula| formula.depth)
    }

    /// What follows from one [cycle](super::Selection::cycle) and from constants is computed for one round.
    fn of_one_round(step: &Step, arguments: &[&Column]) -> Option<Self> {
        let (first, cycle) =
            arguments.iter().find_map(|it| it.as_cycle()).filter(|_| !matches!(step, Step::Blend(_)))?;
        let round = |argument: &&Column| match argument.as_cycle() {
            Some((round, _)) => (round.rows() == first.rows()).then(|| round.clone()),
            None => argument.as_constant().map(|_| argument.slice(0, first.rows())),
        };
        let rounds = arguments.iter().map(round).collect::<Option<Vec<_>>>()?;
        Some(Self::formula(step.clone(), &Vec::from_iter(&rounds), None).take(cycle))
    }

    /// Some of its rows, which `pick` takes from any column. A short formula is then computed for those rows alone.
    pub fn picked_by(&self, pick: &impl Fn(&Column) -> Column) -> Self {
        match self.as_unread_formula() {
            Some(Formula { step: step @ Step::Apply(_), arguments, nulls: None, depth: ..=3 }) => {
                let picked = Vec::from_iter(arguments.iter().map(|argument| argument.picked_by(pick)));
                Self::formula(step.clone(), &Vec::from_iter(&picked), None)
            }
            _ => pick(self),
        }
    }

    /// Its floats, with zero in place of NULL.
    pub fn or_zero(&self) -> Self {
        let Some(valid) = self.nulls() else { return self.clone() };
        Self::formula(Step::Blend(Words::new(valid.inner())), &[self, &Self::constant(0f64.into(), self.rows())], None)
    }

    /// The rounded product of the slots of two columns of floats, and what the rounding took from it.
    pub fn exact_product(&self, other: &Self) -> [Self; 2] {
        [Op::Multiply, Op::ProductError].map(|op| Self::formula(Step::Apply(op), &[self, other], None))
    }

    /// Replaces each formula by its values. The steps that they have in common are computed once.
    pub(crate) fn write_out(columns: &mut [Column]) {
        let formulas =
            columns.iter_mut().filter(|column| matches!(column.0.form, Form::Deferred(Recipe::Formula(_), _)));
        let (unread, spent): (Vec<_>, Vec<_>) = formulas.partition(|column| column.is_unread_formula());
        spent.into_iter().for_each(|column| *column = column.without_spent_formula());
        if unread.is_empty() {
            return;
        }

        let values = tiles::collect(&Vec::from_iter(unread.iter().map(|column| &**column)));
        for (column, values) in unread.into_iter().zip(values) {
            *column = Self::from_floats(values, column.nulls().cloned());
        }
    }

    pub(crate) fn is_unread_formula(&self) -> bool {
        self.as_unread_formula().is_some()
    }

    pub(super) fn as_unread_formula(&self) -> Option<&Formula> {
        match &self.0.form {
            Form::Deferred(Recipe::Formula(formula), stored) if stored.get().is_none() => Some(formula),
            _ => None,
        }
    }

    /// Where its values go once they have been computed.
    pub(super) fn place(&self) -> Option<&OnceLock<Box<Stored>>> {
        if let Form::Deferred(_, place) = &self.0.form { Some(place) } else { None }
    }

    /// A formula that has been read need not keep its arguments alive.
    fn without_spent_formula(&self) -> Self {
        match &self.0.form {
            Form::Deferred(Recipe::Formula(_), stored) if let Some(stored) = stored.get() => {
                Self::of_form(DataType::Float64, self.rows(), Form::Stored(Stored::clone(stored)))
            }
            _ => self.clone(),
        }
    }
}

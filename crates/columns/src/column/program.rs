//! Compiles formulas into instructions for the [`Machine`], and runs those.
//!
//! That is done for each batch, since each may store its columns in another way. No formula is written out, nor is a
//! look-up in a table, unless someone else holds it and would take long to compute it again.

use std::{mem::MaybeUninit, ops::Range, sync::Arc};

use arrow::datatypes::ToByteSlice;
use baton_sandbox::ensure_memory;
use datafusion_common::ScalarValue;
use hashbrown::HashMap;

use super::{Column, Inner, Ints, Selection, Stored, Values, formula::Step, operand::Operand};
use crate::simd::{Cursor, Divisor, Instruction, Kernel, Machine, Op, SMALL_TABLE_ROWS, STRIP_ROWS};

/// A value that others may read later is kept if it took so many additions. Otherwise they compute it again.
const LEAST_KEPT_EFFORT: usize = 10;
/// What it is worth to read a stored float, to look one up in registers, and to look one up in memory.
const READING: usize = 3;
const SMALL_LOOK_UP: usize = 4;
const LOOK_UP: usize = 12;

/// The position of a value among a program's.
pub(super) type ValueId = usize;

pub(super) struct Program<'a> {
    rows: usize,
    /// Each comes after its arguments.
    values: Vec<Value<'a>>,
    known: HashMap<Name, ValueId>,
    code: Vec<Instruction>,
    operands: Vec<Operand<'a>>,
    kernels: Vec<&'a Kernel>,
    divisors: Vec<Divisor>,
    /// The temporaries that hold nothing.
    free: Vec<u32>,
    in_accumulator: Option<ValueId>,
    /// The values that are written out for others.
    kept: Vec<(&'a Column, Vec<f64>)>,
}

/// Two steps of a workflow often spell out the same `exp(z)`, and each has made columns of its own for that.
///
/// It is a kind and three words. The comparison of an enum may branch on unused bytes, which Valgrind reports.
#[derive(PartialEq, Eq, Hash)]
struct Name([u64; 4]);

impl Name {
    fn of_column(column: *const Inner) -> Self {
        Self([0, column.addr() as u64, 0, 0])
    }

    fn of_constant(value: f64) -> Self {
        Self([1, value.to_bits(), 0, 0])
    }

    fn of_cast(ints: &Ints) -> Self {
        Self([2, ints.buffer().as_ptr().addr() as u64, ints.bytes() as u64, 0])
    }

    fn of_applied(op: Op, arguments: [Option<ValueId>; 2]) -> Self {
        let [first, second] = arguments.map(|id| id.map_or(u64::MAX, |id| id as u64));
        Self([3, op as u64, first, second])
    }
}

struct Value<'a> {
    column: &'a Column,
    source: Source<'a>,
    /// How often it has yet to be read.
    uses: usize,
    /// How many clones of `column` the program knows of.
    clones: usize,
    /// The operand that has it by now.
    operand: Option<u32>,
    is_kept: bool,
}

#[derive(Clone, Copy)]
enum Source<'a> {
    /// It is an operand from the start.
    Ready,
    /// The same, and its rows have yet to be asked of the memory.
    Stream,
    LookUp(&'a [f64], &'a Ints),
    Formula(&'a Step, [Option<ValueId>; 2]),
}

impl<'a> Program<'a> {
    /// A program that has yet to read each of these columns once, and their values. They are floats, and equally long.
    /// The caller writes them out itself if they `are_collected`.
    pub fn new(columns: &[&'a Column], are_collected: bool) -> (Self, Vec<ValueId>) {
        let (rows, in_accumulator) = (columns[0].rows(), None);
        let (kernels, divisors, free, kept) = Default::default();
        let (values, known, code) = (Vec::with_capacity(32), HashMap::with_capacity(96), Vec::with_capacity(64));
        // An instruction that needs no operand names the first.
        let operands = vec![Operand::Temporary];
        let mut program = Self { rows, values, known, code, operands, kernels, divisors, free, in_accumulator, kept };
        let results = Vec::from_iter(columns.iter().map(|column| program.add(column)));
        let mut efforts = vec![Some(0); program.values.len()];
        results.iter().filter(|_| are_collected).for_each(|&result| efforts[result] = None);
        for (id, value) in program.values.iter_mut().enumerate() {
            let effort = match value.source {
                Source::Ready => 0,
                Source::Stream => READING,
                Source::LookUp(table, _) if table.len() <= SMALL_TABLE_ROWS => SMALL_LOOK_UP,
                Source::LookUp(..) => LOOK_UP,
                Source::Formula(step, of) => step.effort() + of.iter().filter_map(|id| efforts[(*id)?]).sum::<usize>(),
            };
            let has_others = Arc::strong_count(&value.column.0) > value.clones;
            value.is_kept = efforts[id].is_some() && effort >= LEAST_KEPT_EFFORT && has_others;
            efforts[id] = efforts[id].and((!value.is_kept).then_some(effort));
        }
        (program, results)
    }

    /// The value of a column that is read once more.
    fn add(&mut self, column: &'a Column) -> ValueId {
        if let Some(&known) = self.known.get(&Name::of_column(Arc::as_ptr(&column.0))) {
            let value = &mut self.values[known];
            value.uses += 1;
            value.clones += usize::from(value.column.ptr_eq(column));
            return known;
        }
        assert_eq!(column.rows(), self.rows, "the columns of a formula are equally long");
        let (source, operand) = match (column.as_constant(), column.as_unread_take()) {
            _ if let Some(formula) = column.as_unread_formula() => {
                let arguments = [0, 1].map(|at| formula.arguments.get(at).map(|argument| self.add(argument)));
                (Source::Formula(&formula.step, arguments), None)
            }
            (Some(ScalarValue::Float64(value)), _) => {
                (Source::Ready, Some(Operand::Constant(value.as_ref().unwrap_or(&0.0))))
            }
            (_, Some((table, selection))) if let Some(found) = look_up(table, selection) => found,
            _ => (Source::Stream, Some(Operand::Stored(floats(column).to_byte_slice(), 64))),
        };
        let name = match (source, &operand) {
            (_, Some(Operand::Constant(value))) => Some(Name::of_constant(**value)),
            (Source::Formula(Step::Cast(ints), _), _) => Some(Name::of_cast(ints)),
            (Source::Formula(Step::Apply(op), arguments), _) => Some(Name::of_applied(*op, arguments)),
            _ => None,
        };
        let new = self.values.len();
        let id = name.map_or(new, |name| *self.known.entry(name).or_insert(new));
        self.known.insert(Name::of_column(Arc::as_ptr(&column.0)), id);
        if id == new {
            let operand = operand.map(|operand| self.operand(operand));
            self.values.push(Value { column, source, uses: 0, clones: 1, operand, is_kept: false });
        } else if let Source::Formula(_, arguments) = source {
            arguments.into_iter().flatten().for_each(|argument| self.values[argument].uses -= 1);
        }
        self.values[id].uses += 1;
        id
    }

    fn operand(&mut self, operand: Operand<'a>) -> u32 {
        self.operands.push(operand);
        self.operands.len() as u32 - 1
    }

    /// An operand that fills the capacity of `buffer` with so many rows at a time, rounded up to whole strips.
    pub fn written<T>(&mut self, buffer: &mut Vec<T>, rows: usize, bits: usize) -> u32 {
        let rows = rows.next_multiple_of(STRIP_ROWS);
        ensure_memory(rows * bits / 8);
        buffer.reserve_exact(rows * bits / 8 / size_of::<T>());
        self.operand(Operand::Written { at: buffer.as_mut_ptr().cast(), rows, bits })
    }

    /// Adds an instruction that leaves the accumulator as it is, or whose caller says what is in it now.
    pub fn emit(&mut self, op: Op, a: u32, b: u32) {
        self.code.push(Instruction(op, a, b));
    }

    /// Reads a value into the accumulator.
    pub fn load(&mut self, id: ValueId) {
        if self.values[id].operand.is_none() {
            self.compute(id, false);
        }
        let operand = self.read(id);
        if self.in_accumulator.replace(id) != Some(id) {
            self.emit(Op::Load, operand, 0);
        }
    }

    /// Makes a value an operand, which may change the accumulator.
    fn set_aside(&mut self, id: ValueId) {
        if self.values[id].operand.is_none() {
            self.compute(id, true);
        }
    }

    /// Counts a use of a value by the next instruction, and gives its operand if it has one.
    fn read(&mut self, id: ValueId) -> u32 {
        let value = &mut self.values[id];
        value.uses -= 1;
        let Some(operand) = value.operand else { return 0 };
        if value.uses == 0 && matches!(self.operands[operand as usize], Operand::Temporary) {
            self.free.push(operand);
        } else if matches!(value.source, Source::Stream) {
            value.source = Source::Ready;
            self.emit(Op::Prefetch, operand, 0);
        }
        operand
    }

    fn compute(&mut self, id: ValueId, is_set_aside: bool) {
        match self.values[id].source {
            Source::LookUp(table, positions) => {
                self.load_ints(positions);
                let op = if table.len() <= SMALL_TABLE_ROWS { Op::LookUpSmall } else { Op::LookUp };
                let table = self.operand(Operand::Table(table));
                self.emit(op, table, 0);
            }
            Source::Formula(Step::Cast(ints), _) => self.load_ints(ints),
            Source::Formula(Step::Apply(op @ (Op::Divide | Op::DivideInts)), [Some(x), Some(y)]) => {
                self.divisors.push(Divisor::default());
                self.apply(*op, x, y, self.divisors.len() as u32 - 1);
            }
            Source::Formula(Step::Apply(op), [Some(x), Some(y)]) => self.apply(*op, x, y, 0),
            Source::Formula(Step::Blend(mask), [Some(x), Some(y)]) => {
                assert!(64 * mask.len() >= self.rows, "a mask has a bit for each row");
                let mask = self.operand(Operand::Stored(mask.to_byte_slice(), 1));
                self.apply(Op::Keep, x, y, mask);
            }
            Source::Formula(Step::Apply(op), [Some(x), None]) => {
                self.load(x);
                self.emit(*op, 0, 0);
            }
            Source::Formula(Step::Call(kernel), [Some(x), None]) => {
                self.load(x);
                self.emit(Op::Call, 0, self.kernels.len() as u32);
                self.kernels.push(&**kernel);
            }
            _ => unreachable!("it is no operand, and each step has its arguments"),
        }
        self.in_accumulator = Some(id);
        let Value { column, uses, is_kept, .. } = self.values[id];
        let operand = if is_kept {
            let mut buffer = Vec::new();
            let operand = self.written(&mut buffer, self.rows, 64);
            self.kept.push((column, buffer));
            operand
        } else if is_set_aside || uses > 1 {
            self.free.pop().unwrap_or_else(|| self.operand(Operand::Temporary))
        } else {
            return;
        };
        self.values[id].operand = Some(operand);
        self.emit(Op::Store, operand, 0);
    }

    fn load_ints(&mut self, ints: &'a Ints) {
        let operand = self.operand(Operand::Stored(ints.buffer(), 8 * ints.width() as usize));
        self.emit(Op::LoadInts, operand, 0);
    }

    /// Reads two values, and applies an instruction to them whose second operand is `b`.
    pub fn apply(&mut self, op: Op, x: ValueId, y: ValueId, b: u32) {
        if let Op::Add | Op::Subtract = op
            && let Value {
                source: Source::Formula(Step::Apply(Op::Multiply), of),
                uses: 1,
                operand: None,
                is_kept: false,
                ..
            } = self.values[y]
            && let [Some(first), Some(second)] = of.map(|id| id.filter(|&id| self.values[id].operand.is_some()))
        {
            self.load(x);
            let (first, second) = (self.read(first), self.read(second));
            return self.emit(if op == Op::Add { Op::AddProduct } else { Op::SubtractProduct }, first, second);
        }
        // The left of a sum of many terms is computed first, so that the terms need not all wait.
        let is_due = self.values[y].operand.is_none();
        let is_there = self.in_accumulator == Some(y) && self.values[x].operand.is_some();
        let (op, held, other) = reversed(op).filter(|_| is_due || is_there).map_or((op, x, y), |op| (op, y, x));
        self.set_aside(other);
        self.load(held);
        let other = self.read(other);
        self.emit(op, other, b);
    }

    /// Runs it for all rows, and calls `after_tile` after every so many, which are whole strips.
    ///
    /// # Safety
    ///
    /// The buffers that were given to [`Self::written`] are still there.
    pub unsafe fn run(mut self, tile_rows: usize, mut after_tile: impl FnMut(Range<usize>)) {
        let mut spares = Box::<[_]>::new_uninit_slice(self.operands.len());
        let spares: *mut MaybeUninit<_> = spares.as_mut_ptr();
        let (mut cursors, mut ends) = (vec![Cursor::constant(&0.0); self.operands.len()], vec![0; self.operands.len()]);
        for first in (0..self.rows).step_by(tile_rows) {
            let (mut row, last) = (first, self.rows.min(first.saturating_add(tile_rows)));
            while row < last {
                let mut end = last.next_multiple_of(STRIP_ROWS);
                for (at, own_end) in ends.iter_mut().enumerate() {
                    if *own_end <= row {
                        // SAFETY: each operand has a spare strip of its own.
                        let spare = unsafe { &mut *spares.add(at) };
                        (cursors[at], *own_end) = self.operands[at].aim(row, self.rows, spare);
                    }
                    end = end.min(*own_end);
                }
                let (code, cursors, kernels, divisors) = (&self.code, &cursors, &self.kernels, &mut self.divisors);
                // SAFETY: each cursor serves up to `end`, and each instruction has operands of the kinds that it takes.
                unsafe { Machine { code, cursors, kernels, divisors }.run(row..end) };
                row = end;
            }
            after_tile(first..last);
        }
        for (column, mut floats) in self.kept {
            // SAFETY: it has been stored for each row.
            unsafe { floats.set_len(self.rows) };
            let stored = Stored::new(Values::Float(floats.into()), column.nulls().cloned());
            _ = column.place().expect("what is computed was deferred").set(Box::new(stored));
        }
    }
}

/// The instruction that does the same with its accumulator and its operand swapped.
fn reversed(op: Op) -> Option<Op> {
    Some(match op {
        Op::Add | Op::Multiply | Op::Least | Op::Greatest | Op::Equal => op,
        Op::Subtract => Op::SubtractFrom,
        Op::Divide | Op::DivideInts => Op::DivideInto,
        Op::Keep => Op::Replace,
        Op::Greater => Op::Less,
        _ => return None,
    })
}

fn look_up<'a>(table: &'a Column, selection: &'a Selection) -> Option<(Source<'a>, Option<Operand<'a>>)> {
    (!selection.is_filter() && selection.nulls().is_none() && table.rows() <= selection.rows()).then_some(())?;
    selection.assert_within(table.rows());
    let values = floats(table);
    if selection.period().is_some() {
        return Some((Source::Stream, Some(Operand::Stored(values.to_byte_slice(), 64))));
    }
    match selection.long_runs() {
        Some(starts) => Some((Source::Ready, Some(Operand::Runs(values, selection.positions(), starts)))),
        None => table.nulls().is_none().then(|| (Source::LookUp(values, selection.positions()), None)),
    }
}

fn floats(column: &Column) -> &[f64] {
    column.floats().expect("formulas are of floats")
}

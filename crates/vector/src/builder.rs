//! The graph of a program. Equal values are one node, and what follows from constants is a constant.

use std::{
    cell::RefCell,
    hash::{Hash, Hasher},
    ops::{Add, BitAnd, BitOr, BitXor, Div, Mul, Neg, Not, Sub},
};

use hashbrown::HashMap;

use crate::{Op, quotients::Quotients};

/// How many rows a table may have. The smaller ones are looked up in registers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum TableSize {
    Tiny = 8,
    /// Only with AVX-512.
    Small = 16,
    Any,
}

impl TableSize {
    /// The least that has room for so many rows.
    pub fn of(rows: usize) -> Self {
        [Self::Tiny, Self::Small].into_iter().find(|size| rows <= *size as usize).unwrap_or(Self::Any)
    }
}

const SIGN: u64 = 1 << 63;
pub(crate) type NodeId = u32;

/// How the rows of an input are stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Format {
    /// A bit for each row, which becomes a mask.
    Bits = 1,
    /// This and the next two are signed integers, which are widened.
    I8 = 8,
    #[allow(missing_docs)]
    I16 = 16,
    #[allow(missing_docs)]
    I32 = 32,
    /// Floats, or integers of 64 bits.
    Words = 64,
}

/// A function that has no operation. It replaces each of the first floats by a function of it, and of the second's if it
/// has two arguments. It is given a whole tile.
#[derive(Clone, Copy, Debug)]
pub struct Kernel(pub fn(&mut [f64], &[f64]));

impl PartialEq for Kernel {
    fn eq(&self, other: &Self) -> bool {
        std::ptr::fn_addr_eq(self.0, other.0)
    }
}

impl Eq for Kernel {}

impl Hash for Kernel {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.0 as usize).hash(state);
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Kind {
    Constant(u64),
    Parameter(u32),
    Load(u32, Format),
    Gather(u32, TableSize),
    Apply(Op),
    Call(Kernel),
}

pub(crate) struct Node {
    pub kind: Kind,
    pub arguments: Vec<NodeId>,
    pub is_uniform: bool,
    /// How many calls it waits for, one after the other.
    pub phase: usize,
}

/// What an input must be.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum InputKind {
    Rows(Format),
    Runs,
    Table(TableSize),
}

/// Where a value's rows go.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum OutputKind {
    Tile,
    Words,
    Bits,
}

#[derive(Default)]
pub(crate) struct Graph {
    /// Each comes after its arguments.
    pub nodes: Vec<Node>,
    /// By words, as the comparison of an enum may branch on unused bytes, which Valgrind reports.
    known: HashMap<[u64; 5], NodeId>,
    pub parameters: u32,
    pub inputs: Vec<InputKind>,
    pub outputs: Vec<(NodeId, OutputKind)>,
    known_outputs: HashMap<(NodeId, OutputKind), usize>,
    pub guards: Vec<NodeId>,
    pub exported: Vec<NodeId>,
    pub quotients: Quotients,
}

/// Makes a [`Program`](crate::Program). Parameters and inputs are numbered in the order in which they are made.
#[derive(Default)]
pub struct Builder(pub(crate) RefCell<Graph>);

/// A word for each row.
#[derive(Clone, Copy)]
pub struct Value<'a> {
    builder: &'a Builder,
    pub(crate) id: NodeId,
}

/// Names some rows that a program gives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Output(pub(crate) usize);

/// Names a uniform value that can be read once the parameters are known.
#[derive(Clone, Copy, Debug)]
pub struct Uniform(pub(crate) usize);

impl Builder {
    /// These bits in every row.
    pub fn word(&self, bits: u64) -> Value<'_> {
        self.node(Kind::Constant(bits), &[])
    }

    /// This float in every row.
    pub fn float(&self, value: f64) -> Value<'_> {
        self.word(value.to_bits())
    }

    /// This mask in every row.
    pub fn mask(&self, is_true: bool) -> Value<'_> {
        self.word(u64::from(is_true).wrapping_neg())
    }

    /// The next parameter.
    pub fn parameter(&self) -> Value<'_> {
        let number = self.0.borrow().parameters;
        self.0.borrow_mut().parameters += 1;
        self.node(Kind::Parameter(number), &[])
    }

    /// The rows of the next input.
    pub fn input(&self, format: Format) -> Value<'_> {
        self.node(Kind::Load(self.add_input(InputKind::Rows(format)), format), &[])
    }

    /// The same, if that has [runs](crate::Input::Runs) of words.
    pub fn runs(&self) -> Value<'_> {
        self.node(Kind::Load(self.add_input(InputKind::Runs), Format::Words), &[])
    }

    /// Makes the next input a table, and gives its number for [`Value::look_up`].
    pub fn table(&self, size: TableSize) -> u32 {
        self.add_input(InputKind::Table(size))
    }

    /// How many values there are so far.
    pub fn size(&self) -> usize {
        self.0.borrow().nodes.len()
    }

    pub(crate) fn at(&self, id: NodeId) -> Value<'_> {
        Value { builder: self, id }
    }

    fn add_input(&self, kind: InputKind) -> u32 {
        let inputs = &mut self.0.borrow_mut().inputs;
        inputs.push(kind);
        inputs.len() as u32 - 1
    }

    fn node(&self, kind: Kind, arguments: &[Value]) -> Value<'_> {
        let graph = &mut *self.0.borrow_mut();
        let (tag, detail) = match kind {
            Kind::Constant(bits) => (0, bits),
            Kind::Parameter(number) => (1, number.into()),
            Kind::Load(input, _) => (2, input.into()),
            Kind::Gather(input, _) => (3, input.into()),
            Kind::Apply(op) => (4, op as u64),
            Kind::Call(kernel) => (5, kernel.0 as usize as u64),
        };
        let argument = |at: usize| arguments.get(at).map_or(u64::MAX, |value| value.id.into());
        let id = *graph.known.entry([tag, detail, argument(0), argument(1), argument(2)]).or_insert_with(|| {
            let arguments = Vec::from_iter(arguments.iter().map(|value| value.id));
            let is_uniform = !matches!(kind, Kind::Load(..) | Kind::Gather(..))
                && arguments.iter().all(|&id| graph.nodes[id as usize].is_uniform);
            let latest = arguments.iter().map(|&id| graph.nodes[id as usize].phase).max().unwrap_or(0);
            let phase = latest + usize::from(matches!(kind, Kind::Call(_)) && !is_uniform);
            graph.nodes.push(Node { kind, arguments, is_uniform, phase });
            graph.nodes.len() as NodeId - 1
        });
        Value { builder: self, id }
    }

    /// `op` of as many `operands` as it has.
    pub fn apply<'a>(&'a self, op: Op, operands: &[Value<'a>]) -> Value<'a> {
        const TRUE: Option<u64> = Some(u64::MAX);
        const FALSE: Option<u64> = Some(0);
        assert_eq!(operands.len(), op.arity());
        let mut sorted = [0, 1, 2].map(|at| operands[at.min(operands.len() - 1)]);
        // A constant comes second.
        if op.commutes() {
            sorted[..2].sort_by_key(|value| (value.as_word().is_some(), value.id));
        }
        let [a, b, c] = sorted;
        match (op, a.as_word(), b.as_word(), c.as_word()) {
            (_, Some(a), Some(b), Some(c)) => self.word(op.apply(a, b, c)),
            (Op::And, _, TRUE, _) | (Op::Or | Op::Xor, _, FALSE, _) => a,
            (Op::And | Op::AndNot, _, FALSE, _) | (Op::Or, _, TRUE, _) | (Op::AndNot, FALSE, ..) => b,
            (Op::Multiply, _, Some(factor), _) if factor == 1f64.to_bits() => a,
            (Op::AndNot, TRUE, ..) => self.word(0),
            (Op::And | Op::Or | Op::Min | Op::Max, ..) if a == b => a,
            (Op::Select, TRUE, ..) => b,
            (Op::Select, FALSE, ..) => c,
            (Op::Select, ..) if b == c => b,
            (Op::Select, _, TRUE, FALSE) => a,
            (Op::Select, _, FALSE, TRUE) => !a,
            _ => self.shortcut(op, sorted).unwrap_or_else(|| self.node(Kind::Apply(op), &sorted[..operands.len()])),
        }
    }

    /// The same bits in fewer steps.
    fn shortcut<'a>(&'a self, op: Op, [a, b, c]: [Value<'a>; 3]) -> Option<Value<'a>> {
        let opposite = |value: Value<'a>| {
            value.operands_of(Op::Xor).filter(|of| of[1].as_word() == Some(u64::MAX)).map(|of| of[0])
        };
        let is_less = |x, y| a.operands_of(Op::Less).is_some_and(|of| of[..2] == [x, y]);
        match (op, opposite(a), opposite(b)) {
            (Op::Xor, Some(a), _) if b.as_word() == Some(u64::MAX) => Some(a),
            (Op::And, Some(a), _) => Some(b.unless(a)),
            (Op::And, _, Some(b)) => Some(a.unless(b)),
            (Op::AndNot, Some(a), _) => Some(a & b),
            (Op::Select, Some(a), _) => Some(a.select(c, b)),
            (Op::Select, ..) if is_less(b, c) => Some(b.zip(Op::Min, c)),
            (Op::Select, ..) if is_less(c, b) => Some(b.zip(Op::Max, c)),
            (Op::Select, ..) => None,
            // What follows from a choice of two constants is another such choice.
            _ => {
                let [mask, ..] = [a, b, c].iter().find_map(|operand| operand.operands_of(Op::Select))?;
                let side = |side: usize| {
                    let word = |of: Value| {
                        of.operands_of(Op::Select)
                            .filter(|of| of[0] == mask)
                            .map_or(of.as_word(), |of| of[side].as_word())
                    };
                    Some(self.word(op.apply(word(a)?, word(b)?, word(c)?)))
                };
                Some(mask.select(side(1)?, side(2)?))
            }
        }
    }
}

impl<'a> Value<'a> {
    /// Whose it is.
    pub fn builder(self) -> &'a Builder {
        self.builder
    }

    /// Its bits, if it is a constant.
    pub fn as_word(self) -> Option<u64> {
        if let Kind::Constant(bits) = self.builder.0.borrow().nodes[self.id as usize].kind { Some(bits) } else { None }
    }

    /// The same, as a float.
    pub fn as_float(self) -> Option<f64> {
        self.as_word().map(f64::from_bits)
    }

    /// Whether it follows from constants and parameters alone.
    pub fn is_uniform(self) -> bool {
        self.builder.0.borrow().nodes[self.id as usize].is_uniform
    }

    /// If it is the result of `op`. The last is repeated for those that it lacks.
    fn operands_of(self, op: Op) -> Option<[Self; 3]> {
        let Node { kind: Kind::Apply(own), arguments, .. } = &self.builder.0.borrow().nodes[self.id as usize] else {
            return None;
        };
        (*own == op).then(|| [0, 1, 2].map(|at| self.builder.at(arguments[at.min(arguments.len() - 1)])))
    }

    pub(crate) fn phase(self) -> usize {
        self.builder.0.borrow().nodes[self.id as usize].phase
    }

    /// An operation with one operand.
    pub fn map(self, op: Op) -> Self {
        self.builder.apply(op, &[self])
    }

    /// An operation with two.
    pub fn zip(self, op: Op, other: impl Operand<'a>) -> Self {
        self.builder.apply(op, &[self, other.value(self.builder)])
    }

    /// [`Op::MultiplyAdd`].
    pub fn mul_add(self, factor: impl Operand<'a>, term: impl Operand<'a>) -> Self {
        self.builder.apply(Op::MultiplyAdd, &[self, factor.value(self.builder), term.value(self.builder)])
    }

    /// [`Op::Select`].
    pub fn select(self, then: impl Operand<'a>, otherwise: impl Operand<'a>) -> Self {
        self.builder.apply(Op::Select, &[self, then.value(self.builder), otherwise.value(self.builder)])
    }

    /// Without its sign, unless it is a NaN.
    pub fn abs(self) -> Self {
        let mask = self.builder.word(!SIGN);
        let has_none = match &self.builder.0.borrow().nodes[self.id as usize] {
            Node { kind: Kind::Apply(Op::And), arguments, .. } => arguments[1] == mask.id,
            Node { kind: Kind::Apply(Op::Multiply), arguments, .. } => arguments[0] == arguments[1],
            _ => false,
        };
        if has_none { self } else { self & mask }
    }

    /// `size`, which is not negative, with the sign of this.
    pub fn sign_of(self, size: impl Operand<'a>) -> Self {
        self & self.builder.word(SIGN) | size
    }

    /// The mask, but false where `other` is true.
    pub fn unless(self, other: Self) -> Self {
        other.zip(Op::AndNot, self)
    }

    /// The word at this position of a [table](Builder::table). A position beyond it gives some word.
    pub fn look_up(self, table: u32) -> Self {
        let kind = self.builder.0.borrow().inputs[table as usize];
        let InputKind::Table(size) = kind else { panic!("that input is no table") };
        self.builder.node(Kind::Gather(table, size), &[self])
    }

    /// `kernel` of this, and of its second argument if it has one.
    pub fn call(self, kernel: Kernel, second: Option<Self>) -> Self {
        self.builder.node(Kind::Call(kernel), &Vec::from_iter([self].into_iter().chain(second)))
    }

    /// Makes the program give up if this mask is true of any row.
    pub fn forbid(self) {
        if self.as_word() != Some(0) {
            self.builder.0.borrow_mut().guards.push(self.id);
        }
    }

    /// Has it given to the caller a tile at a time.
    pub fn to_tiles(self) -> Output {
        self.output(OutputKind::Tile)
    }

    /// Has it written out for all rows.
    pub fn to_words(self) -> Output {
        self.output(OutputKind::Words)
    }

    /// Has a bit of this mask written out for each row.
    pub fn to_bits(self) -> Output {
        self.output(OutputKind::Bits)
    }

    /// Lets the caller read it. It is uniform.
    pub fn export(self) -> Uniform {
        assert!(self.is_uniform());
        let exported = &mut self.builder.0.borrow_mut().exported;
        exported.push(self.id);
        Uniform(exported.len() - 1)
    }

    fn output(self, kind: OutputKind) -> Output {
        let Graph { outputs, known_outputs, .. } = &mut *self.builder.0.borrow_mut();
        Output(*known_outputs.entry((self.id, kind)).or_insert_with(|| {
            outputs.push((self.id, kind));
            outputs.len() - 1
        }))
    }
}

/// Whether they are computed in the same way.
impl PartialEq for Value<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.id == other.id
    }
}

/// A value, or a constant float.
pub trait Operand<'a> {
    fn value(self, builder: &'a Builder) -> Value<'a>;
}

impl<'a> Operand<'a> for Value<'a> {
    fn value(self, _: &'a Builder) -> Self {
        self
    }
}

impl<'a> Operand<'a> for f64 {
    fn value(self, builder: &'a Builder) -> Value<'a> {
        builder.float(self)
    }
}

macro_rules! operators {
    ($($operator:ident $method:ident $op:ident,)*) => {$(
        impl<'a, T: Operand<'a>> $operator<T> for Value<'a> {
            type Output = Self;

            fn $method(self, other: T) -> Self {
                self.zip(Op::$op, other)
            }
        }
    )*};
}
operators!(Add add Add, Sub sub Subtract, Mul mul Multiply, Div div Divide,);
operators!(BitAnd bitand And, BitOr bitor Or, BitXor bitxor Xor,);

impl Neg for Value<'_> {
    type Output = Self;

    fn neg(self) -> Self {
        self ^ self.builder.word(SIGN)
    }
}

impl Not for Value<'_> {
    type Output = Self;

    fn not(self) -> Self {
        self ^ self.builder.mask(true)
    }
}

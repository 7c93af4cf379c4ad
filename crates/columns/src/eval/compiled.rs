//! Scores a rule set with one loop of machine code, made by Cranelift. Chosen by `BATON_RULES=compiled`.
//!
//! The loop handles four rows at a time in 32-bit lanes, the widest vectors that Cranelift has. Bounds and weights are
//! parameters, so a rule set is compiled again only when its shape or the widths of its columns change. It covers
//! integer arithmetic that the bounds prove safe, comparisons, `AND`, `OR`, and equality with a dictionary's text.

use std::sync::LazyLock;

use arrow::datatypes::DataType;
use cranelift_codegen::ir::{
    AbiParam, BlockArg, InstBuilder, MemFlagsData, Value,
    condcodes::IntCC,
    types::{I8X16, I16X8, I32, I32X4, I64},
};
use cranelift_frontend::{FunctionBuilder, FunctionBuilderContext};
use cranelift_jit::{JITBuilder, JITModule};
use cranelift_module::{Module, default_libcall_names};
use datafusion_expr::Operator;
use hashbrown::HashMap;
use parking_lot::Mutex;

use super::{Dag, Function, NodeId, dag::Step};
use crate::{
    Batch, Column, Ints, Values,
    column::constant_int,
    simd::{self, Side},
};

type Code = unsafe extern "C" fn(inputs: *const *const u8, parameters: *const u128, scores: *mut i32, rows: usize);

/// Each refers to earlier ones by position.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Instruction {
    Load { input: usize, bytes: usize },
    Parameter(usize),
    Binary(Operator, usize, usize),
}

struct Program<'a> {
    dag: &'a Dag,
    batch: &'a Batch,
    instructions: Vec<(Instruction, (i64, i64))>,
    inputs: Vec<Ints>,
    parameters: Vec<u128>,
    known: Vec<Option<usize>>,
}

pub(crate) fn score(dag: &Dag, predicates: &[NodeId], weights: &[i64], batch: &Batch) -> Option<Column> {
    static COMPILED: LazyLock<Mutex<HashMap<Vec<Instruction>, Code>>> = LazyLock::new(Mutex::default);
    if !batch.rows().is_multiple_of(4) || batch.rows() == 0 {
        return None;
    }
    let known = vec![None; dag.nodes.len()];
    let mut program = Program { dag, batch, instructions: vec![], inputs: vec![], parameters: vec![], known };
    let mut sum = program.parameter(0)?;
    for (&predicate, &weight) in predicates.iter().zip(weights) {
        let (hit, parameter) = (program.node(predicate)?, program.parameter(weight)?);
        let term = program.push(Instruction::Binary(Operator::And, hit, parameter), (weight.min(0), weight.max(0)))?;
        sum = program.binary(Operator::Plus, sum, term)?;
    }
    let shape: Vec<Instruction> = program.instructions.iter().map(|(instruction, _)| *instruction).collect();
    let code = *COMPILED.lock().entry(shape).or_insert_with_key(|shape| compile(shape));
    let inputs: Vec<*const u8> = program.inputs.iter().map(|input| input.buffer().as_ptr()).collect();
    let mut scores = vec![0i32; batch.rows()];
    // SAFETY: each input has that many rows of the width that the shape names.
    unsafe { code(inputs.as_ptr(), program.parameters.as_ptr(), scores.as_mut_ptr(), batch.rows()) };
    let (min, max) = program.instructions[sum].1;
    Some(Column::from_ints(DataType::Int64, Ints::bounded(scores, min, max), None))
}

impl Program<'_> {
    fn node(&mut self, id: NodeId) -> Option<usize> {
        if let Some(known) = self.known[id] {
            return Some(known);
        }
        let form = &self.dag.nodes[id].form;
        let operator = match &form.step {
            Step::Literal(value) => return self.parameter(constant_int(value)?),
            Step::Column(position) => {
                self.known[id] = self.load(self.batch.column(*position));
                return self.known[id];
            }
            Step::And => Operator::And,
            Step::Or => Operator::Or,
            Step::Apply(Function::Binary(operator)) => *operator,
            _ => return None,
        };
        let (left, right) = (&self.dag.nodes[form.arguments[0]].form, &self.dag.nodes[form.arguments[1]].form);
        let second = match (&left.step, &right.step, &left.data_type) {
            (Step::Column(position), Step::Literal(text), DataType::Utf8) if operator == Operator::Eq => {
                let Values::Dictionary(_, dictionary) = self.batch.column(*position).values() else { return None };
                let mut codes =
                    dictionary.values().iter().zip(0..).filter(|(entry, _)| Some(*entry) == text.try_as_str());
                let (code, None) = (codes.next().map_or(-1, |(_, code)| code), codes.next()) else { return None };
                self.parameter(code)?
            }
            (.., DataType::Int64) => self.node(form.arguments[1])?,
            (.., DataType::Boolean) if operator.is_logic_operator() => self.node(form.arguments[1])?,
            _ => return None,
        };
        let first = self.node(form.arguments[0])?;
        self.known[id] = self.binary(operator, first, second);
        self.known[id]
    }

    fn load(&mut self, column: &Column) -> Option<usize> {
        let ints = match (column.values(), column.nulls()) {
            (Values::Int(ints) | Values::Dictionary(ints, _), None) if (ints.width() as usize) < 8 => ints.clone(),
            (Values::Bool(bools), None) => {
                Ints::bounded(simd::blend(bools, Side::Constant(-1i8), Side::Constant(0)), -1, 0)
            }
            _ => return None,
        };
        let (load, bounds) =
            (Instruction::Load { input: self.inputs.len(), bytes: ints.width() as usize }, (ints.min(), ints.max()));
        self.inputs.push(ints);
        self.push(load, bounds)
    }

    fn parameter(&mut self, value: i64) -> Option<usize> {
        self.parameters.push(u128::from(value as u32) * 0x1_0000_0001_0000_0001_0000_0001);
        self.push(Instruction::Parameter(self.parameters.len() - 1), (value, value))
    }

    fn binary(&mut self, operator: Operator, left: usize, right: usize) -> Option<usize> {
        use Operator::*;
        let ((a, b), (c, d)) = (self.instructions[left].1, self.instructions[right].1);
        let products = [a * c, a * d, b * c, b * d];
        let bounds = match operator {
            Plus => (a + c, b + d),
            Minus => (a - d, b - c),
            Multiply => (products.into_iter().min()?, products.into_iter().max()?),
            Eq | NotEq | Lt | LtEq | Gt | GtEq | And | Or => (-1, 0),
            _ => return None,
        };
        self.push(Instruction::Binary(operator, left, right), bounds)
    }

    fn push(&mut self, instruction: Instruction, (min, max): (i64, i64)) -> Option<usize> {
        self.instructions.push((instruction, (min, max)));
        (i32::try_from(min).is_ok() && i32::try_from(max).is_ok()).then_some(self.instructions.len() - 1)
    }
}

/// The last instruction gives the score. The code is never freed.
fn compile(shape: &[Instruction]) -> Code {
    let builder = JITBuilder::with_flags(&[("opt_level", "none")], default_libcall_names());
    let mut module = JITModule::new(builder.expect("Cranelift supports this processor"));
    let (mut context, mut scratch) = (module.make_context(), FunctionBuilderContext::new());
    context.func.signature.params = vec![AbiParam::new(I64); 4];
    let mut code = FunctionBuilder::new(&mut context.func, &mut scratch);
    let (entry, body, exit) = (code.create_block(), code.create_block(), code.create_block());
    code.append_block_params_for_function_params(entry);
    let row = code.append_block_param(body, I64);
    code.switch_to_block(entry);
    let [inputs, parameters, scores, rows] = code.block_params(entry).try_into().expect("four parameters");
    let zero = code.ins().iconst(I64, 0);
    code.ins().jump(body, &[BlockArg::Value(zero)]);
    code.switch_to_block(body);
    let mut values: Vec<Value> = Vec::new();
    for &instruction in shape {
        values.push(match instruction {
            Instruction::Parameter(at) => code.ins().load(I32X4, MemFlagsData::trusted(), parameters, 16 * at as i32),
            Instruction::Load { input, bytes } => {
                let start = code.ins().load(I64, MemFlagsData::trusted(), inputs, 8 * input as i32);
                load(&mut code, start, row, bytes)
            }
            Instruction::Binary(operator, left, right) => binary(&mut code, operator, values[left], values[right]),
        });
    }
    let target = address(&mut code, scores, row, 4);
    code.ins().store(MemFlagsData::new(), values[shape.len() - 1], target, 0);
    let step = code.ins().iconst(I64, 4);
    let next = code.ins().iadd(row, step);
    let more = code.ins().icmp(IntCC::UnsignedLessThan, next, rows);
    code.ins().brif(more, body, &[BlockArg::Value(next)], exit, &[]);
    code.switch_to_block(exit);
    code.ins().return_(&[]);
    code.seal_all_blocks();
    code.finalize(module.target_config());
    let id = module.declare_anonymous_function(&context.func.signature).expect("a fresh module");
    module.define_function(id, &mut context).expect("the function is well formed");
    module.finalize_definitions().expect("it calls nothing");
    // SAFETY: the function was built with this signature.
    unsafe { std::mem::transmute::<*const u8, Code>(module.get_finalized_function(id)) }
}

fn address(code: &mut FunctionBuilder, start: Value, row: Value, bytes: usize) -> Value {
    let shift = code.ins().iconst(I64, i64::from(bytes.trailing_zeros()));
    let offset = code.ins().ishl(row, shift);
    code.ins().iadd(start, offset)
}

fn load(code: &mut FunctionBuilder, start: Value, row: Value, bytes: usize) -> Value {
    let (at, flags) = (address(code, start, row, bytes), MemFlagsData::new());
    match bytes {
        4 => code.ins().load(I32X4, flags, at, 0),
        2 => code.ins().sload16x4(flags, at, 0),
        _ => {
            let four = code.ins().load(I32, flags, at, 0);
            let vector = code.ins().scalar_to_vector(I32X4, four);
            let little = flags.with_endianness(cranelift_codegen::ir::Endianness::Little);
            let bytes = code.ins().bitcast(I8X16, little, vector);
            let halves = code.ins().swiden_low(bytes);
            debug_assert_eq!(code.func.dfg.value_type(halves), I16X8);
            code.ins().swiden_low(halves)
        }
    }
}

fn binary(code: &mut FunctionBuilder, operator: Operator, left: Value, right: Value) -> Value {
    let condition = match operator {
        Operator::Plus => return code.ins().iadd(left, right),
        Operator::Minus => return code.ins().isub(left, right),
        Operator::Multiply => return code.ins().imul(left, right),
        Operator::And => return code.ins().band(left, right),
        Operator::Or => return code.ins().bor(left, right),
        Operator::Eq => IntCC::Equal,
        Operator::NotEq => IntCC::NotEqual,
        Operator::Lt => IntCC::SignedLessThan,
        Operator::LtEq => IntCC::SignedLessThanOrEqual,
        Operator::Gt => IntCC::SignedGreaterThan,
        _ => IntCC::SignedGreaterThanOrEqual,
    };
    code.ins().icmp(condition, left, right)
}

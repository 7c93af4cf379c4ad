//! A short way to give instructions to `iced_x86`, which encodes them.

use iced_x86::{Code, Encoder, Instruction, MemoryOperand, OpKind, Register};

#[derive(Clone, Copy)]
pub(super) enum Argument {
    Register(Register),
    Memory(MemoryOperand),
    Byte(u8),
}

impl From<Register> for Argument {
    fn from(register: Register) -> Self {
        Self::Register(register)
    }
}

/// The memory at so many bytes after a register.
pub(super) fn at(base: Register, bytes: usize) -> Argument {
    indexed(base, Register::None, 1, bytes)
}

pub(super) fn indexed(base: Register, index: Register, scale: usize, bytes: usize) -> Argument {
    Argument::Memory(MemoryOperand::new(base, index, scale as u32, bytes as i64, 1, false, Register::None))
}

impl Argument {
    /// One word of memory, for all lanes.
    pub fn broadcast(self) -> Self {
        if let Self::Memory(memory) = self {
            Self::Memory(MemoryOperand { is_broadcast: true, ..memory })
        } else {
            self
        }
    }
}

pub(super) struct Assembler {
    encoder: Encoder,
    length: usize,
}

impl Assembler {
    pub fn new() -> Self {
        Self { encoder: Encoder::new(64), length: 0 }
    }

    /// Where the next instruction will be.
    pub fn here(&self) -> usize {
        self.length
    }

    pub fn emit(&mut self, code: Code, arguments: &[Argument]) {
        self.masked(code, Register::None, arguments);
    }

    pub fn masked(&mut self, code: Code, mask: Register, arguments: &[Argument]) {
        let mut instruction = Instruction::with(Code::Nopd);
        instruction.set_code(code);
        instruction.set_op_mask(mask);
        for (argument, position) in arguments.iter().zip(0..) {
            match *argument {
                Argument::Register(register) => {
                    instruction.set_op_kind(position, OpKind::Register);
                    instruction.set_op_register(position, register);
                }
                Argument::Memory(memory) => {
                    instruction.set_op_kind(position, OpKind::Memory);
                    instruction.set_memory_base(memory.base);
                    instruction.set_memory_index(memory.index);
                    instruction.set_memory_index_scale(memory.scale);
                    instruction.set_memory_displacement64(memory.displacement as u64);
                    instruction.set_memory_displ_size(memory.displ_size);
                    instruction.set_is_broadcast(memory.is_broadcast);
                }
                Argument::Byte(byte) => {
                    instruction.set_op_kind(position, OpKind::Immediate8);
                    instruction.set_immediate8(byte);
                }
            }
        }
        self.encode(Ok(instruction));
    }

    pub fn encode(&mut self, instruction: Result<Instruction, iced_x86::IcedError>) {
        let encoded = instruction.and_then(|instruction| self.encoder.encode(&instruction, self.length as u64));
        self.length += encoded.expect("each instruction has the operands that it takes");
    }

    pub fn finish(mut self) -> Vec<u8> {
        self.encoder.take_buffer()
    }
}

//! Chooses the processor's instructions for those of a phase.
//!
//! A turn of the loop takes two vectors of rows, whose steps do not wait for each other. With AVX-512 the latest
//! mask is in the registers for masks, and it becomes a vector only if something else reads it.

use iced_x86::{
    Code::{self, *},
    Instruction as Encoded,
    Register::{self, K1, K7, R8, R9, R10, R11D, R11L, RAX, RBX, RCX, RDI, RDX, RSI, XMM0, YMM0, ZMM0},
};

use super::{
    assembler::{Argument, Assembler, at, indexed},
    registers::{Location, Registers},
};
use crate::{
    Format, Op, TableSize,
    op::ROUNDER,
    program::{Action, Instruction, Operand, Place, ZERO},
    run::{Address, Strip, TILE_BYTES, tile_strips},
};

const PLACES: Register = RDI;
const UNIFORMS: Register = RSI;
const ROWS: Register = RDX;
const ROW: Register = RCX;
/// The byte of a bitmap that has the bit of [`ROW`].
const BYTE: Register = R8;
const SPILLS: Register = R9;
const CONSTANTS: Register = R10;
/// Where the first tile has [`ROW`]. It is the caller's, and so is saved.
const TILES: Register = RBX;

/// The vectors of a turn. With four, more values are spilled, and nothing is gained.
const VECTORS: usize = 2;
/// An input is asked of the memory so many rows before they are needed.
const ROWS_AHEAD: usize = 512;

/// For AVX2: the bits of the first four rows of a byte, those of the other four, and what turns an integer into a float.
static AVX2_CONSTANTS: [[u64; 4]; 3] = [[1, 2, 4, 8], [16, 32, 64, 128], [ROUNDER.to_bits(); 4]];

pub(super) struct Emitter<'a> {
    assembler: Assembler,
    registers: Registers,
    is_wide: bool,
    /// The rows of a vector.
    lanes: usize,
    /// For each place: whether its rows are in its tile, and whether they need not be asked of the memory again.
    is_tile: &'a [bool],
    is_asked_for: &'a mut [bool],
    /// The instruction whose result is in the registers for masks.
    in_masks: Option<Operand>,
}

impl<'a> Emitter<'a> {
    /// The code of a phase, and how many bytes it spills.
    pub fn function(
        code: &[Instruction],
        is_wide: bool,
        is_tile: &'a [bool],
        is_asked_for: &'a mut [bool],
    ) -> (Vec<u8>, usize) {
        let lanes = if is_wide { 8 } else { 4 };
        // The last slot is for what one instruction needs on the way.
        let registers = Registers::new(code, 4 * lanes / VECTORS - 1);
        let mut own =
            Self { assembler: Assembler::new(), registers, is_wide, lanes, is_tile, is_asked_for, in_masks: None };
        own.emit(Push_r64, &[TILES.into()]);
        own.emit(Mov_r64_rm64, &[TILES.into(), RCX.into()]);
        own.emit(Lea_r64_m, &[SPILLS.into(), at(TILES, tile_strips(is_tile.len()) * size_of::<Strip>())]);
        own.assembler.encode(Encoded::with2(
            Mov_r64_imm64,
            CONSTANTS,
            AVX2_CONSTANTS.as_ptr().expose_provenance() as u64,
        ));
        [ROW, BYTE].into_iter().for_each(|counter| own.emit(Xor_r64_rm64, &[counter.into(), counter.into()]));
        let (start, needs_vector) = (own.assembler.here(), own.needs_vector(code));
        for (position, instruction) in code.iter().enumerate() {
            own.instruction(position, instruction, needs_vector[position]);
        }
        own.assembler.encode(Encoded::with2(Add_rm64_imm8, ROW, (lanes * VECTORS) as i32));
        own.assembler.encode(Encoded::with2(Add_rm64_imm8, BYTE, (lanes * VECTORS / 8) as i32));
        own.emit(Lea_r64_m, &[TILES.into(), at(TILES, 8 * lanes * VECTORS)]);
        own.emit(Cmp_r64_rm64, &[ROW.into(), ROWS.into()]);
        own.assembler.encode(Encoded::with_branch(Jb_rel32_64, start as u64));
        own.emit(VEX_Vzeroupper, &[]);
        own.emit(Pop_r64, &[TILES.into()]);
        own.emit(Retnq, &[]);
        (own.assembler.finish(), own.registers.spills * 8 * lanes * VECTORS)
    }

    fn gives_mask(&self, action: Action) -> bool {
        self.is_wide
            && (matches!(action, Action::Load(_, Format::Bits))
                || matches!(action, Action::Apply(op) if predicate(op).is_some()))
    }

    /// For each instruction, whether its result is read as a vector.
    fn needs_vector(&self, code: &[Instruction]) -> Vec<bool> {
        let (mut needs, mut in_masks) = (vec![false; code.len()], None);
        for (position, Instruction { action, operands }) in code.iter().enumerate() {
            let takes_mask = matches!(action, Action::Apply(Op::Select) | Action::StoreBits(_));
            for (at, operand) in operands.iter().enumerate() {
                if let Operand::Result(earlier) = *operand {
                    needs[earlier] |= !(takes_mask && at == 0 && in_masks == Some(earlier));
                }
            }
            in_masks = if self.gives_mask(*action) { Some(position) } else { in_masks };
        }
        needs
    }

    fn instruction(&mut self, position: usize, Instruction { action, operands }: &Instruction, needs_vector: bool) {
        if let Action::Load(place, _) = *action
            && self.is_tile[place]
        {
            return self.registers.leave_in_tile(position, place);
        }
        let of = Vec::from_iter(operands.iter().map(|&operand| self.registers.locate(operand)));
        let has_mask = self.in_masks.is_some() && operands.first() == self.in_masks.as_ref();
        let slot = needs_vector.then(|| self.allocate(position, operands));
        if let Action::Load(place, _)
        | Action::Convert(place, _)
        | Action::Gather(place, _)
        | Action::Store(place)
        | Action::StoreBits(place) = *action
            && !self.is_tile[place]
        {
            self.emit(Mov_r64_rm64, &[RAX.into(), at(PLACES, place * size_of::<Address>())]);
            if let Action::Load(_, format) | Action::Convert(_, format) = *action {
                self.ask_ahead(place, format);
            }
        }
        for vector in 0..VECTORS {
            let to = slot.map_or(self.temporary(0), |slot| self.register(slot, vector));
            match *action {
                Action::Load(_, format) => self.load(to, format, vector),
                Action::Convert(_, format) => self.convert(to, format, vector),
                Action::Gather(place, size) => self.gather(to, place, size, of[0], vector),
                Action::Apply(Op::Select) if has_mask => {
                    let (otherwise, then) = (self.in_register(of[2], vector, 0), self.argument(of[1], vector));
                    let arguments = [to.into(), otherwise.into(), then];
                    self.assembler.masked(EVEX_Vblendmpd_zmm_k1z_zmm_zmmm512b64, K1 + vector as u32, &arguments);
                }
                Action::Apply(op) => self.apply(op, to, &of, vector),
                Action::Store(place) => {
                    let from = self.in_register(of[0], vector, 0);
                    match self.is_tile[place] {
                        true => self.store(self.argument(Location::Tile(place), vector), from),
                        false => self.store(indexed(RAX, ROW, 8, 8 * self.lanes * vector), from),
                    }
                }
                Action::StoreBits(_) => self.store_bits(of[0], has_mask, vector),
            }
            if self.gives_mask(*action) && needs_vector {
                self.emit(EVEX_Vpmovm2q_zmm_kr, &[to.into(), (K1 + vector as u32).into()]);
            }
        }
        self.registers.release(position, operands);
        if self.gives_mask(*action) {
            self.in_masks = Some(Operand::Result(position));
        }
    }

    fn allocate(&mut self, position: usize, operands: &[Operand]) -> usize {
        let (slot, spill) = self.registers.allocate(position, operands);
        if let Some(spill) = spill {
            for vector in 0..VECTORS {
                self.store(self.argument(Location::Spilled(spill), vector), self.register(slot, vector));
            }
        }
        slot
    }

    fn ask_ahead(&mut self, place: Place, format: Format) {
        let bytes = format as usize / 8;
        if !std::mem::replace(&mut self.is_asked_for[place], true) {
            for line in (0..self.lanes * VECTORS * bytes).step_by(64) {
                self.emit(Prefetcht1_m8, &[indexed(RAX, ROW, bytes, ROWS_AHEAD * bytes + line)]);
            }
        }
    }

    fn convert(&mut self, to: Register, format: Format, vector: usize) {
        let bytes = format as usize / 8;
        let mut ints = indexed(RAX, ROW, bytes, self.lanes * vector * bytes);
        if format != Format::I32 {
            let half = (if self.is_wide { YMM0 } else { XMM0 }) + (to as u32 - self.register(0, 0) as u32);
            let codes = match format {
                Format::I8 => [VEX_Vpmovsxbd_xmm_xmmm32, EVEX_Vpmovsxbd_ymm_k1z_xmmm64],
                _ => [VEX_Vpmovsxwd_xmm_xmmm64, EVEX_Vpmovsxwd_ymm_k1z_xmmm128],
            };
            self.either(codes, &[half.into(), std::mem::replace(&mut ints, half.into())]);
        }
        self.either([VEX_Vcvtdq2pd_ymm_xmmm128, EVEX_Vcvtdq2pd_zmm_k1z_ymmm256b32_er], &[to.into(), ints]);
    }

    fn load(&mut self, to: Register, format: Format, vector: usize) {
        let (bytes, first) = (format as usize / 8, self.lanes * vector);
        let codes = match format {
            Format::Bits if self.is_wide => {
                return self.emit(VEX_Kmovb_kr_km8, &[(K1 + vector as u32).into(), indexed(RAX, BYTE, 1, vector)]);
            }
            Format::Bits => {
                let (own_bits, byte) = (at(CONSTANTS, 32 * vector), self.temporary(1));
                if vector == 0 {
                    self.emit(VEX_Vpbroadcastb_ymm_xmmm8, &[byte.into(), indexed(RAX, BYTE, 1, 0)]);
                }
                self.emit(VEX_Vpand_ymm_ymm_ymmm256, &[to.into(), byte.into(), own_bits]);
                return self.emit(VEX_Vpcmpeqq_ymm_ymm_ymmm256, &[to.into(), to.into(), own_bits]);
            }
            Format::I8 => [VEX_Vpmovsxbq_ymm_xmmm32, EVEX_Vpmovsxbq_zmm_k1z_xmmm64],
            Format::I16 => [VEX_Vpmovsxwq_ymm_xmmm64, EVEX_Vpmovsxwq_zmm_k1z_xmmm128],
            Format::I32 => [VEX_Vpmovsxdq_ymm_xmmm128, EVEX_Vpmovsxdq_zmm_k1z_ymmm256],
            Format::Words => MOVE,
        };
        self.either(codes, &[to.into(), indexed(RAX, ROW, bytes, first * bytes)]);
    }

    fn store(&mut self, to: Argument, from: Register) {
        self.either([VEX_Vmovupd_ymmm256_ymm, EVEX_Vmovupd_zmmm512_k1z_zmm], &[to, from.into()]);
    }

    fn store_bits(&mut self, mask: Location, has_mask: bool, vector: usize) {
        if has_mask {
            return self.emit(VEX_Kmovb_m8_kr, &[indexed(RAX, BYTE, 1, vector), (K1 + vector as u32).into()]);
        }
        let mask = self.in_register(mask, vector, 0).into();
        if self.is_wide {
            self.emit(EVEX_Vpmovq2m_kr_zmm, &[K7.into(), mask]);
            return self.emit(VEX_Kmovb_m8_kr, &[indexed(RAX, BYTE, 1, vector), K7.into()]);
        }
        self.emit(VEX_Vmovmskpd_r32_ymm, &[R11D.into(), mask]);
        if vector == 1 {
            self.emit(Shl_rm32_imm8, &[R11D.into(), Argument::Byte(4)]);
        }
        self.emit([Mov_rm8_r8, Or_rm8_r8][vector], &[indexed(RAX, BYTE, 1, 0), R11L.into()]);
    }

    fn gather(&mut self, to: Register, place: Place, size: TableSize, positions: Location, vector: usize) {
        let (clamped, other) = (self.temporary(0), self.temporary(1));
        if size == TableSize::Tiny && !self.is_wide {
            // The halves of a word are looked up apart.
            let positions = self.in_register(positions, vector, 0);
            self.emit(VEX_Vpshufd_ymm_ymmm256_imm8, &[other.into(), positions.into(), Argument::Byte(0xa0)]);
            self.emit(VEX_Vpermd_ymm_ymm_ymmm256, &[to.into(), other.into(), at(RAX, 128)]);
            self.emit(VEX_Vpermd_ymm_ymm_ymmm256, &[other.into(), other.into(), at(RAX, 160)]);
            return self
                .emit(VEX_Vpblendd_ymm_ymm_ymmm256_imm8, &[to.into(), to.into(), other.into(), Argument::Byte(0xaa)]);
        } else if size != TableSize::Any && self.is_wide {
            if vector == 0 {
                self.either(MOVE, &[other.into(), at(RAX, 0)]);
            }
            self.copy(to, positions, vector);
            return self.emit(EVEX_Vpermi2pd_zmm_k1z_zmm_zmmm512b64, &[to.into(), other.into(), at(RAX, 64)]);
        }
        // The last position has 32 bits, so the lesser of each half is within the table.
        let positions = self.in_register(positions, vector, 1);
        self.either(BROADCAST, &[clamped.into(), at(PLACES, place * size_of::<Address>() + 8)]);
        let least = [VEX_Vpminud_ymm_ymm_ymmm256, EVEX_Vpminud_zmm_k1z_zmm_zmmm512b32];
        self.either(least, &[clamped.into(), clamped.into(), positions.into()]);
        // A gather would wait for what its register had before.
        self.either(codes(Op::Xor), &[to.into(); 3]);
        if self.is_wide {
            self.emit(VEX_Kxnorb_kr_kr_kr, &[K7.into(), Register::K0.into(), Register::K0.into()]);
            return self.assembler.masked(EVEX_Vgatherqpd_zmm_k1_vm64z, K7, &[to.into(), indexed(RAX, clamped, 8, 0)]);
        }
        self.emit(VEX_Vpcmpeqq_ymm_ymm_ymmm256, &[other.into(); 3]);
        self.emit(VEX_Vgatherqpd_ymm_vm64y_ymm, &[to.into(), indexed(RAX, clamped, 8, 0), other.into()]);
    }

    fn apply(&mut self, op: Op, to: Register, of: &[Location], vector: usize) {
        match (op, of) {
            (Op::Select, &[mask, then, Location::Uniform(ZERO)]) => self.apply(Op::And, to, &[mask, then], vector),
            (Op::Select, &[mask, Location::Uniform(ZERO), otherwise]) => {
                self.apply(Op::AndNot, to, &[mask, otherwise], vector)
            }
            (Op::Select, &[mask, then, otherwise]) if !self.is_wide => {
                let (otherwise, mask) = (self.in_register(otherwise, vector, 0), self.in_register(mask, vector, 1));
                let arguments = [to.into(), otherwise.into(), self.argument(then, vector), mask.into()];
                self.emit(VEX_Vblendvpd_ymm_ymm_ymmm256_ymm, &arguments);
            }
            (_, &[a, b, c]) => self.overwrite(op, to, [a, b, c], vector),
            (Op::FromInt, &[ints]) if !self.is_wide => {
                let (ints, rounder) = (self.in_register(ints, vector, 0), at(CONSTANTS, 64));
                self.emit(VEX_Vpaddq_ymm_ymm_ymmm256, &[to.into(), ints.into(), rounder]);
                self.either(codes(Op::Subtract), &[to.into(), to.into(), rounder]);
            }
            (_, &[only]) => {
                // The roundings raise no exception.
                let byte = [(Op::Nearest, 8), (Op::Floor, 9), (Op::Ceiling, 10), (Op::Truncate, 11), (Op::SignBit, 63)];
                let byte = byte.into_iter().find(|(other, _)| *other == op).map(|(_, byte)| Argument::Byte(byte));
                let only = self.in_register(only, vector, 0);
                self.either(codes(op), &Vec::from_iter([to.into(), only.into()].into_iter().chain(byte)));
            }
            (_, &[a, b]) => {
                let (a, b) = if op.commutes() && !matches!(a, Location::Slot(_)) { (b, a) } else { (a, b) };
                let (a, b) = (self.in_register(a, vector, 0).into(), self.argument(b, vector));
                match predicate(op) {
                    Some(predicate) => {
                        let to = if self.is_wide { K1 + vector as u32 } else { to };
                        self.either(codes(op), &[to.into(), a, b, Argument::Byte(predicate)])
                    }
                    None => self.either(codes(op), &[to.into(), a, b]),
                }
            }
            _ => unreachable!("an operation has one to three operands"),
        }
    }

    /// An instruction with three operands, one of which it overwrites. Only its last may be in memory.
    fn overwrite(&mut self, op: Op, to: Register, of: [Location; 3], vector: usize) {
        let is_in_memory = |at: &usize| !matches!(of[*at], Location::Slot(_));
        let is_there = |at: &usize| matches!(of[*at], Location::Slot(slot) if self.register(slot, vector) == to);
        let first = (0..3).find(is_there).or_else(|| (0..3).find(is_in_memory)).unwrap_or(0);
        let mut others = [(first + 1) % 3, (first + 2) % 3];
        others.sort_by_key(is_in_memory);
        self.copy(to, of[first], vector);
        let second = self.in_register(of[others[0]], vector, 0);
        let arguments = [to.into(), second.into(), self.argument(of[others[1]], vector)];
        if op == Op::Select {
            let mut truths = [0; 3];
            (truths[first], truths[others[0]], truths[others[1]]) = (0xf0, 0xcc, 0xaa);
            let table = Argument::Byte(op.apply(truths[0], truths[1], truths[2]) as u8);
            return self.emit(EVEX_Vpternlogq_zmm_k1z_zmm_zmmm512b64_imm8, &[&arguments[..], &[table]].concat());
        }
        let codes = match (first, others[0]) {
            (2, _) if op == Op::MultiplySubtract => {
                [VEX_Vfmsub231pd_ymm_ymm_ymmm256, EVEX_Vfmsub231pd_zmm_k1z_zmm_zmmm512b64_er]
            }
            (_, 2) if op == Op::MultiplySubtract => {
                [VEX_Vfmsub132pd_ymm_ymm_ymmm256, EVEX_Vfmsub132pd_zmm_k1z_zmm_zmmm512b64_er]
            }
            _ if op == Op::MultiplySubtract => {
                [VEX_Vfmsub213pd_ymm_ymm_ymmm256, EVEX_Vfmsub213pd_zmm_k1z_zmm_zmmm512b64_er]
            }
            (2, _) => [VEX_Vfmadd231pd_ymm_ymm_ymmm256, EVEX_Vfmadd231pd_zmm_k1z_zmm_zmmm512b64_er],
            (_, 2) => [VEX_Vfmadd132pd_ymm_ymm_ymmm256, EVEX_Vfmadd132pd_zmm_k1z_zmm_zmmm512b64_er],
            _ => [VEX_Vfmadd213pd_ymm_ymm_ymmm256, EVEX_Vfmadd213pd_zmm_k1z_zmm_zmmm512b64_er],
        };
        self.either(codes, &arguments);
    }

    fn register(&self, slot: usize, vector: usize) -> Register {
        (if self.is_wide { ZMM0 } else { YMM0 }) + (slot * VECTORS + vector) as u32
    }

    fn temporary(&self, number: usize) -> Register {
        self.register(4 * self.lanes / VECTORS - 1, number)
    }

    /// A value as the last operand of an instruction.
    fn argument(&self, location: Location, vector: usize) -> Argument {
        match location {
            Location::Slot(slot) => self.register(slot, vector).into(),
            Location::Spilled(spill) => at(SPILLS, 8 * self.lanes * (spill * VECTORS + vector)),
            Location::Tile(place) => at(TILES, place * TILE_BYTES + 8 * self.lanes * vector),
            Location::Uniform(position) if self.is_wide => at(UNIFORMS, 8 * position).broadcast(),
            Location::Uniform(position) => at(UNIFORMS, 32 * position),
            Location::Mask => unreachable!("a mask that is read as a vector has been made one"),
        }
    }

    /// Its register, or else a temporary one with a copy.
    fn in_register(&mut self, location: Location, vector: usize, temporary: usize) -> Register {
        if let Location::Slot(slot) = location {
            return self.register(slot, vector);
        }
        self.copy(self.temporary(temporary), location, vector);
        self.temporary(temporary)
    }

    fn copy(&mut self, to: Register, from: Location, vector: usize) {
        match from {
            Location::Slot(slot) if self.register(slot, vector) == to => {}
            Location::Uniform(position) if self.is_wide => {
                self.either(BROADCAST, &[to.into(), at(UNIFORMS, 8 * position)])
            }
            _ => self.either(MOVE, &[to.into(), self.argument(from, vector)]),
        }
    }

    fn emit(&mut self, code: Code, arguments: &[Argument]) {
        self.assembler.emit(code, arguments);
    }

    /// The first code is for AVX2, and the second for AVX-512.
    fn either(&mut self, codes: [Code; 2], arguments: &[Argument]) {
        self.emit(codes[usize::from(self.is_wide)], arguments);
    }
}

const MOVE: [Code; 2] = [VEX_Vmovupd_ymm_ymmm256, EVEX_Vmovupd_zmm_k1z_zmmm512];
const BROADCAST: [Code; 2] = [VEX_Vbroadcastsd_ymm_m64, EVEX_Vbroadcastsd_zmm_k1z_xmmm64];

/// The processor's number for a comparison.
fn predicate(op: Op) -> Option<u8> {
    Some(match op {
        Op::Equal => 0,
        Op::NotEqual => 4,
        Op::Less => 17,
        Op::AtMost => 18,
        Op::NotAtMost => 22,
        _ => return None,
    })
}

fn codes(op: Op) -> [Code; 2] {
    match op {
        Op::Add => [VEX_Vaddpd_ymm_ymm_ymmm256, EVEX_Vaddpd_zmm_k1z_zmm_zmmm512b64_er],
        Op::Subtract => [VEX_Vsubpd_ymm_ymm_ymmm256, EVEX_Vsubpd_zmm_k1z_zmm_zmmm512b64_er],
        Op::Multiply => [VEX_Vmulpd_ymm_ymm_ymmm256, EVEX_Vmulpd_zmm_k1z_zmm_zmmm512b64_er],
        Op::Divide => [VEX_Vdivpd_ymm_ymm_ymmm256, EVEX_Vdivpd_zmm_k1z_zmm_zmmm512b64_er],
        Op::Root => [VEX_Vsqrtpd_ymm_ymmm256, EVEX_Vsqrtpd_zmm_k1z_zmmm512b64_er],
        Op::Min => [VEX_Vminpd_ymm_ymm_ymmm256, EVEX_Vminpd_zmm_k1z_zmm_zmmm512b64_sae],
        Op::Max => [VEX_Vmaxpd_ymm_ymm_ymmm256, EVEX_Vmaxpd_zmm_k1z_zmm_zmmm512b64_sae],
        Op::Floor | Op::Ceiling | Op::Truncate | Op::Nearest => {
            [VEX_Vroundpd_ymm_ymmm256_imm8, EVEX_Vrndscalepd_zmm_k1z_zmmm512b64_imm8_sae]
        }
        Op::And => [VEX_Vandpd_ymm_ymm_ymmm256, EVEX_Vandpd_zmm_k1z_zmm_zmmm512b64],
        Op::Or => [VEX_Vorpd_ymm_ymm_ymmm256, EVEX_Vorpd_zmm_k1z_zmm_zmmm512b64],
        Op::Xor => [VEX_Vxorpd_ymm_ymm_ymmm256, EVEX_Vxorpd_zmm_k1z_zmm_zmmm512b64],
        Op::AndNot => [VEX_Vandnpd_ymm_ymm_ymmm256, EVEX_Vandnpd_zmm_k1z_zmm_zmmm512b64],
        Op::SubtractInts => [VEX_Vpsubq_ymm_ymm_ymmm256, EVEX_Vpsubq_zmm_k1z_zmm_zmmm512b64],
        Op::SignBit => [VEX_Vpsrlq_ymm_ymm_imm8, EVEX_Vpsrlq_zmm_k1z_zmmm512b64_imm8],
        Op::FromInt => [INVALID, EVEX_Vcvtqq2pd_zmm_k1z_zmmm512b64_er],
        Op::Equal | Op::Less | Op::AtMost | Op::NotEqual | Op::NotAtMost => {
            [VEX_Vcmppd_ymm_ymm_ymmm256_imm8, EVEX_Vcmppd_kr_k1_zmm_zmmm512b64_imm8_sae]
        }
        Op::MultiplyAdd | Op::MultiplySubtract | Op::Select => unreachable!("it has several forms"),
    }
}

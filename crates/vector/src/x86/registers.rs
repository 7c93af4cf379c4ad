//! Which values are in registers. Where none is free, the value that is read last goes to memory, and stays there.

use crate::program::{Instruction, Operand, Place, readers};

/// Where a value is. A **slot** is a few registers, one for each vector of the rows that a turn of the loop takes.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Location {
    Slot(usize),
    Spilled(usize),
    /// It is read from its tile each time.
    Tile(Place),
    Uniform(usize),
    /// It is only in the registers for masks.
    Mask,
}

pub(super) struct Registers {
    readers: Vec<Vec<usize>>,
    locations: Vec<Location>,
    /// The value in each slot.
    slots: Vec<Option<usize>>,
    free_spills: Vec<usize>,
    pub spills: usize,
}

impl Registers {
    pub fn new(code: &[Instruction], slots: usize) -> Self {
        let (locations, slots) = (vec![Location::Mask; code.len()], vec![None; slots]);
        Self { readers: readers(code), locations, slots, free_spills: Vec::new(), spills: 0 }
    }

    pub fn leave_in_tile(&mut self, position: usize, place: Place) {
        self.locations[position] = Location::Tile(place);
    }

    pub fn locate(&self, operand: Operand) -> Location {
        match operand {
            Operand::Uniform(at) => Location::Uniform(at),
            Operand::Result(position) => self.locations[position],
        }
    }

    /// A slot for the result of the instruction at `position`, which may be that of an operand that nobody else reads. If
    /// the slot's value must first go to memory, it also gives where.
    pub fn allocate(&mut self, position: usize, operands: &[Operand]) -> (usize, Option<usize>) {
        let next_read = |value: usize| {
            let readers = &self.readers[value];
            readers.get(readers.partition_point(|&reader| reader <= position)).copied()
        };
        let preference = |slot: &usize| match self.slots[*slot] {
            Some(value) if next_read(value).is_none() => usize::MAX,
            None => usize::MAX - 1,
            Some(value) if operands.contains(&Operand::Result(value)) => 0,
            Some(value) => next_read(value).unwrap_or(0),
        };
        let slot = (0..self.slots.len()).max_by_key(preference).expect("there are slots");
        let spill = self.slots[slot].filter(|&value| next_read(value).is_some()).map(|value| {
            let spill = self.free_spills.pop().unwrap_or(self.spills);
            (self.locations[value], self.spills) = (Location::Spilled(spill), self.spills.max(spill + 1));
            spill
        });
        (self.slots[slot], self.locations[position]) = (Some(position), Location::Slot(slot));
        (slot, spill)
    }

    /// Forgets the operands of the instruction at `position` that nobody else reads.
    pub fn release(&mut self, position: usize, operands: &[Operand]) {
        for operand in operands {
            if let Operand::Result(value) = *operand
                && self.readers[value].last() == Some(&position)
            {
                match std::mem::replace(&mut self.locations[value], Location::Mask) {
                    Location::Slot(slot) if self.slots[slot] == Some(value) => self.slots[slot] = None,
                    Location::Spilled(spill) => self.free_spills.push(spill),
                    _ => {}
                }
            }
        }
    }
}

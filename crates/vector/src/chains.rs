//! Cuts a loop whose steps mostly wait for each other into several.
//!
//! The processor looks only so far ahead. In a short loop that reaches the next rows, whose steps do not wait for these.

use crate::{
    Format, Op, TableSize,
    program::{Action, Instruction, Operand, Place},
};

/// A loop ends where a step would wait for more cycles than this, if the processor took one instruction in each.
const MOST_WAIT: usize = 24;
/// So few instructions are not worth a loop of their own.
const LEAST_REST: usize = 8;

/// One loop or more. What a later one reads of an earlier one waits in a `new_tile`.
pub(crate) fn cut(code: Vec<Instruction>, mut new_tile: impl FnMut() -> Place) -> Vec<Vec<Instruction>> {
    let mut loops = vec![Vec::<Instruction>::new()];
    // For each instruction: its loop, its position there, and the cycle in which its result is ready.
    let mut made = Vec::<(usize, usize, usize)>::new();
    // How a later loop gets the result.
    let mut loads = Vec::from_iter(code.iter().map(|it| matches!(it.action, Action::Load(..)).then_some(it.action)));
    let (mut cycle, mut stores) = (0, vec![Vec::new()]);
    for (position, Instruction { action, operands }) in code.iter().enumerate() {
        let ready = operands.iter().filter_map(|operand| match *operand {
            Operand::Result(earlier) if made[earlier].0 == loops.len() - 1 => Some(made[earlier].2),
            _ => None,
        });
        let mut start = ready.max().unwrap_or(0).max(cycle);
        if start > cycle + MOST_WAIT && latency(*action) > 0 && code.len() - position >= LEAST_REST {
            loops.push(Vec::new());
            stores.push(Vec::new());
            (cycle, start) = (0, 0);
        }
        let (own, mut operands) = (loops.len() - 1, operands.clone());
        for operand in &mut operands {
            let Operand::Result(earlier) = *operand else { continue };
            if let (other, at, _) = made[earlier]
                && other != own
            {
                let action = *loads[earlier].get_or_insert_with(|| {
                    let tile = new_tile();
                    stores[other].push((Operand::Result(at), Action::Store(tile)));
                    Action::Load(tile, Format::Words)
                });
                made[earlier] = (own, loops[own].len(), 0);
                loops[own].push(Instruction { action, operands: Vec::new() });
            }
            *operand = Operand::Result(made[earlier].1);
        }
        made.push((own, loops[own].len(), start + latency(*action)));
        loops[own].push(Instruction { action: *action, operands });
        cycle += usize::from(latency(*action) > 0);
    }
    loops.into_iter().zip(stores).map(|(code, stores)| crate::program::with_stores(code, stores)).collect()
}

/// In cycles, on most processors.
fn latency(action: Action) -> usize {
    match action {
        Action::Load(..) | Action::Store(_) | Action::StoreBits(_) => 0,
        Action::Apply(Op::And | Op::Or | Op::Xor | Op::AndNot | Op::SubtractInts | Op::SignBit) => 1,
        Action::Apply(Op::Add | Op::Subtract | Op::Select) => 3,
        Action::Apply(Op::Divide | Op::Root) | Action::Gather(_, TableSize::Any) => 15,
        _ => 4,
    }
}

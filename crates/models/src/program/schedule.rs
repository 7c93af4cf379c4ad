//! Finishes a program: drops the steps that no output needs, and lets values share slots.

use std::collections::HashMap;

use super::{
    Action, Program, Step,
    arithmetic::{Op, Precision},
    formulas::{Formulas, Value},
    refusals::Check,
};
use crate::Result;

const MOST_SLOTS: u32 = 1 << 16;

impl Formulas {
    pub fn finish(mut self, outputs: &[Value]) -> Result<Program> {
        let integer = |text: &String| text.parse::<i64>().ok().filter(|it| it.to_string() == *text).map(|it| it as f64);
        let key = |(text, code): (&String, &u32)| Some((if text == "nan" { f64::NAN } else { integer(text)? }, *code));
        let mut keys = Vec::from_iter(self.codes.iter().filter_map(key));
        keys.sort_by_key(|(_, code)| *code);
        for step in std::mem::take(&mut self.spellings) {
            if keys.iter().any(|(key, _)| key.abs() >= 2_f64.powi(53)) {
                return Err("has integers beyond 2^53; train it on them as texts".into());
            }
            self.steps[step].action = Action::Search(self.search(&keys, self.codes.len() as u32)?.into());
        }

        let (needed, refusals): (Vec<_>, Vec<_>) = std::mem::take(&mut self.needed).into_iter().unzip();
        let (count, mut outputs) = (outputs.len(), outputs.to_vec());
        if !needed.is_empty() {
            let worst = self.reduce(Op::Max, &needed, Precision::Single)?;
            let is_number = self.map(Op::Equal, &[worst, worst], Precision::Single)?;
            for output in &mut outputs {
                *output = self.map(Op::Choose, &[is_number, *output, Value::Constant(f64::NAN)], Precision::Double)?;
            }
        }
        outputs.extend(needed);
        let outputs = outputs.into_iter().map(|it| self.slot(it, Precision::Double)).collect::<Result<Vec<_>>>()?;

        let (mut readers, mut steps) = (vec![0_u32; self.precisions.len()], Vec::new());
        outputs.iter().for_each(|&output| readers[output as usize] += 1);
        for step in self.steps.into_iter().rev() {
            if step.outputs.iter().any(|&output| readers[output as usize] > 0) {
                step.inputs.iter().for_each(|&input| readers[input as usize] += 1);
                steps.push(step);
            }
        }
        let mut steps = with_layers_joined(steps.into_iter().rev(), &readers);

        let (mut shared, mut slots, mut free) = (vec![0; readers.len()], [0, 0], [Vec::new(), Vec::new()]);
        for Step { inputs, outputs, precision, .. } in &mut steps {
            for &output in &*outputs {
                let (count, free) = (&mut slots[*precision as usize], &mut free[*precision as usize]);
                shared[output as usize] = free.pop().unwrap_or_else(|| std::mem::replace(count, *count + 1));
            }
            outputs.iter().for_each(|&output| readers[output as usize] += 1);
            for slot in inputs.iter_mut().chain(outputs) {
                let own = std::mem::replace(slot, shared[*slot as usize]) as usize;
                readers[own] -= 1;
                if readers[own] == 0 {
                    free[self.precisions[own] as usize].push(*slot);
                }
            }
        }
        if slots[0] + slots[1] > MOST_SLOTS {
            return Err(format!("is too large: it holds over {MOST_SLOTS} values of a row at once"));
        }
        let mut texts = vec![String::new(); self.codes.len()];
        self.codes.into_iter().for_each(|(text, code)| texts[code as usize] = text);
        let mut outputs = Vec::from_iter(outputs.into_iter().map(|output| shared[output as usize]));
        let check = |(slot, refusal)| Check { slot, refusal, features: Default::default() };
        let checks = outputs.drain(count..).zip(refusals).map(check).collect();
        Ok(Program { steps, slots, outputs, texts, checks, codes: Default::default() })
    }
}

/// A layer adds its own biases and applies its own ReLU, while the sums are in registers.
fn with_layers_joined(all: impl Iterator<Item = Step>, readers: &[u32]) -> Vec<Step> {
    // For an output of a layer: the step, its position there, and whether it has a bias.
    let (mut steps, mut open) = (Vec::<Step>::new(), HashMap::<u32, (usize, usize, bool)>::new());
    for step in all {
        if let Action::WithRight(op @ (Op::Add | Op::Max), constant) = step.action
            && let Some(&(layer, at, has_bias)) = open.get(&step.inputs[0])
            && readers[step.inputs[0] as usize] == 1
            && !constant.is_nan()
            && (op == Op::Max || !has_bias)
            && let Step { action: Action::Dense(dense), outputs, .. } = &mut steps[layer]
        {
            outputs[at] = step.outputs[0];
            if op == Op::Max {
                dense.floors[at] = constant;
            } else {
                dense.biases[at] = constant;
                open.insert(outputs[at], (layer, at, true));
            }
            continue;
        } else if let Action::Dense(_) = step.action {
            open.extend(step.outputs.iter().enumerate().map(|(at, &output)| (output, (steps.len(), at, false))));
        }
        steps.push(step);
    }
    steps
}

//! A graph as lists of instructions.
//!
//! A [`Kernel`] is called for a whole tile, so the instructions before it and those after it are separate **phases**.
//! Each is a loop over the tile without a branch or a call. A value that a later phase needs waits in a tile of its own.

use hashbrown::HashMap;

use crate::{
    Builder, Format, Kernel, Op, TableSize,
    builder::{Graph, InputKind, Kind, NodeId, OutputKind},
    chains,
    interpreter::Interpreted,
};

/// What runs a program.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Backend {
    /// It runs anywhere.
    Interpreter,
    /// Machine code with 256-bit vectors.
    Avx2,
    /// Machine code with 512-bit vectors.
    Avx512,
}

/// Says which input, output or tile an instruction reads or writes. They are numbered in that order.
pub(crate) type Place = usize;

/// The position of zero among the uniform values.
pub(crate) const ZERO: usize = 0;

#[derive(Clone, Copy, Debug)]
pub(crate) enum Action {
    Load(Place, Format),
    /// Narrow integers, as floats.
    Convert(Place, Format),
    Gather(Place, TableSize),
    Apply(Op),
    Store(Place),
    StoreBits(Place),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Operand {
    /// A position among the uniform values.
    Uniform(usize),
    /// The result of the instruction at this position.
    Result(usize),
}

pub(crate) struct Instruction {
    pub action: Action,
    pub operands: Vec<Operand>,
}

pub(crate) struct Phase {
    pub code: Vec<Instruction>,
    /// Those that follow it, each with the tile that it replaces and that of its second argument.
    pub calls: Vec<(Kernel, Place, Option<Place>)>,
}

pub(crate) enum Engine {
    Interpreted(Vec<Interpreted>),
    #[cfg(target_arch = "x86_64")]
    Compiled(crate::x86::Compiled),
}

/// A program, ready for any number of threads to [run](crate::Workspace).
pub struct Program {
    /// How each uniform value follows from earlier ones.
    pub(crate) uniforms: Vec<(Kind, [usize; 3])>,
    pub(crate) uniform_guards: Vec<usize>,
    pub(crate) exported: Vec<usize>,
    pub(crate) parameters: usize,
    pub(crate) inputs: Vec<InputKind>,
    /// The outputs, and then its own tiles.
    pub(crate) outputs: Vec<OutputKind>,
    /// The bits of the rows that fail a guard, for each phase that has any.
    pub(crate) failures: Vec<Place>,
    is_hopeful: bool,
    pub(crate) phases: Vec<Phase>,
    pub(crate) engine: Engine,
}

impl Builder {
    /// The program. It is interpreted if the processor lacks `backend`, or the host forbids executable memory.
    pub fn finish(self, backend: Backend) -> Program {
        self.guard_dividends();
        let guards = std::mem::take(&mut self.0.borrow_mut().guards);
        let (uniform_guards, mut guards): (Vec<_>, Vec<_>) =
            guards.into_iter().partition(|&id| self.at(id).is_uniform());
        guards.sort_by_key(|&id| self.at(id).phase());
        let phases = guards.chunk_by(|&one, &other| self.at(one).phase() == self.at(other).phase());
        let any = |guards: &[NodeId]| guards.iter().fold(self.mask(false), |all, &id| all | self.at(id));
        let wanted = self.0.borrow().outputs.len();
        let failures = Vec::from_iter(phases.map(|guards| any(guards).to_bits()));
        let graph = self.0.into_inner();
        let mut scheduler = Scheduler::new(&graph);
        let phases = scheduler.phases(wanted);
        let uniform_guards = uniform_guards.into_iter().map(|id| scheduler.uniform(id)).collect();
        let exported = graph.exported.iter().map(|&id| scheduler.uniform(id)).collect();
        let Scheduler { uniforms, outputs, .. } = scheduler;
        let is_tile = graph.inputs.iter().map(|kind| *kind == InputKind::Runs);
        let is_tile = Vec::from_iter(is_tile.chain(outputs.iter().map(|kind| *kind == OutputKind::Tile)));
        Program {
            engine: Engine::new(&phases, backend, &is_tile),
            failures: failures.into_iter().map(|output| graph.inputs.len() + output.0).collect(),
            is_hopeful: graph.quotients.has_hoped,
            parameters: graph.parameters as usize,
            inputs: graph.inputs.clone(),
            uniforms,
            uniform_guards,
            exported,
            outputs,
            phases,
        }
    }
}

impl Engine {
    fn new(phases: &[Phase], _backend: Backend, _is_tile: &[bool]) -> Self {
        #[cfg(target_arch = "x86_64")]
        if let Some(compiled) = crate::x86::Compiled::new(phases, _backend, _is_tile) {
            return Self::Compiled(compiled);
        }
        Self::Interpreted(phases.iter().map(|phase| Interpreted::new(&phase.code)).collect())
    }
}

impl Program {
    /// What really runs it.
    pub fn backend(&self) -> Backend {
        match &self.engine {
            Engine::Interpreted(_) => Backend::Interpreter,
            #[cfg(target_arch = "x86_64")]
            Engine::Compiled(compiled) => compiled.backend,
        }
    }

    /// Whether it has guards of its own, which very large and very small numbers fail.
    pub fn is_hopeful(&self) -> bool {
        self.is_hopeful
    }

    /// How many operations and kernels a row takes.
    pub fn work(&self) -> usize {
        let is_work =
            |it: &&Instruction| matches!(it.action, Action::Apply(_) | Action::Gather(..) | Action::Convert(..));
        self.phases.iter().map(|phase| phase.calls.len() + phase.code.iter().filter(is_work).count()).sum()
    }
}

struct Scheduler<'a> {
    graph: &'a Graph,
    uniforms: Vec<(Kind, [usize; 3])>,
    uniform_at: HashMap<NodeId, usize>,
    outputs: Vec<OutputKind>,
    /// The tile that has a value, from the end of some phase on.
    tiles: HashMap<NodeId, Place>,
    /// The phase that has computed a value, and the position of its instruction.
    made: Vec<Option<(usize, usize)>>,
    /// What is stored once it has been computed, by phase and position.
    stores: Vec<Vec<(Operand, Action)>>,
    /// What is computed as soon as it can be once a value has been: the selections by a mask, while that is in the registers
    /// for masks, and the guards, so that nothing waits for those.
    followers: HashMap<NodeId, Vec<NodeId>>,
}

impl<'a> Scheduler<'a> {
    fn new(graph: &'a Graph) -> Self {
        let (uniforms, (uniform_at, tiles, stores, followers)) =
            (vec![(Kind::Constant(0), [0; 3])], Default::default());
        let (outputs, made) = (graph.outputs.iter().map(|(_, kind)| *kind).collect(), vec![None; graph.nodes.len()]);
        Self { graph, uniforms, uniform_at, outputs, tiles, made, stores, followers }
    }

    /// So many outputs are `wanted`, and the others are guards.
    fn phases(&mut self, wanted: usize) -> Vec<Phase> {
        let graph = self.graph;
        let mut is_needed = vec![false; graph.nodes.len()];
        let mut is_wanted = is_needed.clone();
        graph.outputs.iter().for_each(|&(id, _)| is_needed[id as usize] = true);
        graph.outputs[..wanted].iter().for_each(|&(id, _)| is_wanted[id as usize] = true);
        let count = graph.outputs.iter().map(|&(id, _)| graph.nodes[id as usize].phase + 1).max().unwrap_or(0);
        let (mut calls, mut roots) = (vec![Vec::new(); count], vec![Vec::new(); count]);
        for (id, node) in graph.nodes.iter().enumerate().rev().filter(|(_, node)| !node.is_uniform) {
            if !is_needed[id] {
                continue;
            }
            for &argument in &node.arguments {
                is_needed[argument as usize] = true;
                is_wanted[argument as usize] |= is_wanted[id] || matches!(node.kind, Kind::Call(_));
            }
            let mut follow = |leader: &NodeId| self.followers.entry(*leader).or_default().push(id as NodeId);
            match node.kind {
                Kind::Apply(_) if !is_wanted[id] => node.arguments.iter().for_each(follow),
                Kind::Apply(Op::Select) => follow(&node.arguments[0]),
                Kind::Call(kernel) => {
                    let (phase, tiles) = (node.phase - 1, Vec::from_iter(node.arguments.iter().map(|_| self.tile())));
                    roots[phase]
                        .extend(node.arguments.iter().zip(&tiles).map(|(&id, &tile)| (id, Action::Store(tile))));
                    calls[phase].push((kernel, tiles[0], tiles.get(1).copied()));
                    self.tiles.insert(id as NodeId, tiles[0]);
                }
                _ => {}
            }
        }
        roots.iter_mut().for_each(|roots| roots.reverse());
        for (&(id, kind), place) in graph.outputs.iter().zip(graph.inputs.len()..) {
            let action = if kind == OutputKind::Bits { Action::StoreBits(place) } else { Action::Store(place) };
            roots[graph.nodes[id as usize].phase].push((id, action));
        }
        let mut codes = Vec::new();
        for (phase, roots) in roots.into_iter().enumerate() {
            let (mut code, mut results) = (Vec::new(), HashMap::new());
            self.stores.push(Vec::new());
            for (id, action) in roots {
                let operand = self.compute(id, phase, &mut code, &mut results);
                self.stores[phase].push((operand, action));
            }
            codes.push(code);
        }
        let stores = std::mem::take(&mut self.stores);
        let mut phases = Vec::new();
        for ((code, stores), calls) in codes.into_iter().zip(stores).zip(calls) {
            let loops = chains::cut(with_stores(code, stores), || self.tile());
            phases.extend(loops.into_iter().map(|code| Phase { code, calls: Vec::new() }));
            phases.last_mut().expect("a phase has a loop").calls = calls;
        }
        phases
    }

    fn tile(&mut self) -> Place {
        self.outputs.push(OutputKind::Tile);
        self.graph.inputs.len() + self.outputs.len() - 1
    }

    /// The position of a uniform value.
    fn uniform(&mut self, root: NodeId) -> usize {
        let mut due = vec![root];
        while let Some(&id) = due.last() {
            let node = &self.graph.nodes[id as usize];
            if let Some(&missing) = node.arguments.iter().find(|id| !self.uniform_at.contains_key(*id)) {
                due.push(missing);
                continue;
            }
            if matches!(node.kind, Kind::Constant(0)) {
                self.uniform_at.insert(id, ZERO);
            } else if !self.uniform_at.contains_key(&id) {
                let argument = |at: usize| node.arguments.get(at).map_or(0, |id| self.uniform_at[id]);
                self.uniforms.push((node.kind, [0, 1, 2].map(argument)));
                self.uniform_at.insert(id, self.uniforms.len() - 1);
            }
            due.pop();
        }
        self.uniform_at[&root]
    }

    /// Goes depth first, so that few values wait at a time.
    fn compute(
        &mut self,
        root: NodeId,
        phase: usize,
        code: &mut Vec<Instruction>,
        results: &mut HashMap<NodeId, usize>,
    ) -> Operand {
        let graph = self.graph;
        let is_ready =
            |id: &NodeId, results: &HashMap<_, _>| graph.nodes[*id as usize].is_uniform || results.contains_key(id);
        let mut due = vec![root];
        while let Some(&id) = due.last() {
            let node = &graph.nodes[id as usize];
            if is_ready(&id, results) {
                due.pop();
                continue;
            }
            let is_selection = matches!(node.kind, Kind::Apply(Op::Select));
            let (action, arguments) = match node.kind {
                Kind::Load(input, format) => (Action::Load(input as Place, format), &[][..]),
                _ if let Some(tile) = self.waiting(id) => (Action::Load(tile, Format::Words), &[][..]),
                Kind::Apply(Op::FromInt)
                    if let Kind::Load(input, format @ (Format::I8 | Format::I16 | Format::I32)) =
                        graph.nodes[node.arguments[0] as usize].kind =>
                {
                    (Action::Convert(input as Place, format), &[][..])
                }
                Kind::Gather(input, size) => (Action::Gather(input as Place, size), &node.arguments[..]),
                Kind::Apply(op) => (Action::Apply(op), &node.arguments[..]),
                _ => unreachable!("it is uniform, or a call has left it in a tile"),
            };
            // A mask comes last, so that it is still in the registers for masks.
            let (last, first) = arguments.split_at(usize::from(is_selection).min(arguments.len()));
            if let Some(&missing) = first.iter().chain(last).find(|id| !is_ready(id, results)) {
                due.push(missing);
                continue;
            }
            let operands = arguments.iter().map(|&id| self.operand(id, results)).collect();
            self.made[id as usize].get_or_insert((phase, code.len()));
            results.insert(id, code.len());
            code.push(Instruction { action, operands });
            due.pop();
            let is_due = |other: &NodeId| graph.nodes[*other as usize].arguments.iter().all(|id| is_ready(id, results));
            due.extend(self.followers.remove(&id).into_iter().flatten().filter(is_due));
        }
        self.operand(root, results)
    }

    /// The tile that has a value of an earlier phase.
    fn waiting(&mut self, id: NodeId) -> Option<Place> {
        if let Some((phase, position)) = self.made[id as usize].filter(|_| !self.tiles.contains_key(&id)) {
            let tile = self.tile();
            self.stores[phase].push((Operand::Result(position), Action::Store(tile)));
            self.tiles.insert(id, tile);
        }
        self.tiles.get(&id).copied()
    }

    fn operand(&mut self, id: NodeId, results: &HashMap<NodeId, usize>) -> Operand {
        results.get(&id).map_or_else(|| Operand::Uniform(self.uniform(id)), |&position| Operand::Result(position))
    }
}

/// Puts each store right after the instruction whose result it stores.
pub(crate) fn with_stores(code: Vec<Instruction>, mut stores: Vec<(Operand, Action)>) -> Vec<Instruction> {
    stores.sort_by_key(|(operand, _)| if let Operand::Result(position) = operand { *position } else { usize::MAX });
    let (mut stores, mut all, mut moved) = (stores.into_iter().peekable(), Vec::new(), Vec::new());
    for (position, mut instruction) in code.into_iter().enumerate() {
        for operand in &mut instruction.operands {
            if let Operand::Result(earlier) = operand {
                *earlier = moved[*earlier];
            }
        }
        moved.push(all.len());
        all.push(instruction);
        while let Some((_, action)) = stores.next_if(|(operand, _)| *operand == Operand::Result(position)) {
            all.push(Instruction { action, operands: vec![Operand::Result(moved[position])] });
        }
    }
    all.extend(stores.map(|(operand, action)| Instruction { action, operands: vec![operand] }));
    all
}

/// For each instruction, the positions of those that read its result, ascending.
pub(crate) fn readers(code: &[Instruction]) -> Vec<Vec<usize>> {
    let mut readers = vec![Vec::new(); code.len()];
    for (position, instruction) in code.iter().enumerate() {
        for operand in &instruction.operands {
            if let Operand::Result(earlier) = *operand {
                readers[earlier].push(position);
            }
        }
    }
    readers
}

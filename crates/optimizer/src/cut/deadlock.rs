//! Keeps back-pressure from closing a circle.
//!
//! A stage takes no rows until its lookups are complete, and meanwhile stops whoever streams to it. If such a sender
//! must finish before one of those lookups can, nothing ever moves. The rows then wait in a table instead, which
//! stops nobody.

use baton_plan::{Role, Scope, Source, StageId, Target};

use super::draft::Draft;

/// Puts a table ahead of each stage that could wait for itself, and ahead of each that runs inside Loop End.
pub(super) fn break_cycles(draft: &mut Draft) {
    for stage in 0..draft.stages.len() {
        let is_streamed = matches!(draft.stages[stage].source, Source::Edges);
        if is_streamed && (draft.stages[stage].scope == Scope::Until || waits_for_itself(draft, stage)) {
            read_from_table(draft, stage);
        }
    }
}

/// A moment in the life of a stage.
#[derive(Clone, Copy)]
enum Event {
    /// It takes rows, and so does every stage that they stream on to.
    Flows(StageId),
    /// It has sent its last row.
    Ends(StageId),
}

fn waits_for_itself(draft: &Draft, stage: StageId) -> bool {
    let fillers = |stage| draft.awaited(stage).flat_map(|table| draft.senders(Target::Table(table))).map(Event::Ends);
    let mut is_seen = vec![[false; 2]; draft.stages.len()];
    let mut pending: Vec<Event> = fillers(stage).collect();
    while let Some(event) = pending.pop() {
        match event {
            Event::Flows(other) if other == stage => return true,
            Event::Flows(other) if !std::mem::replace(&mut is_seen[other][0], true) => {
                pending.extend(fillers(other));
                pending.extend(draft.edges.iter().filter(|edge| edge.from == other).filter_map(|edge| match edge.to {
                    Target::Stage(receiver) => Some(Event::Flows(receiver)),
                    Target::Table(_) => None,
                }));
            }
            Event::Ends(other) if !std::mem::replace(&mut is_seen[other][1], true) => {
                pending.push(Event::Flows(other));
                pending.extend(draft.senders(Target::Stage(other)).map(Event::Ends));
            }
            Event::Flows(_) | Event::Ends(_) => {}
        }
    }
    false
}

fn read_from_table(draft: &mut Draft, stage: StageId) {
    let (scope, placement) = (draft.stages[stage].scope, draft.stages[stage].placement);
    let schema = draft.taps[draft.stages[stage].source_tap].schema.clone();
    let table = draft.add_table(Role::Rows, scope, placement, schema);
    draft
        .edges
        .iter_mut()
        .filter(|edge| edge.to == Target::Stage(stage))
        .for_each(|edge| edge.to = Target::Table(table));
    draft.stages[stage].source = Source::Table(table);
}

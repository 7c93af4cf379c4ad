//! A plan while it is being built: operators can be added anywhere, and some will turn out to lead nowhere.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use baton_plan::{Edge, Operator, Placement, Role, Route, Scope, Source, StageId, Subject, Table, TableId, Target};

use super::row_counters::Spot;

/// A position in [`Draft::taps`].
pub(super) type TapId = usize;

/// Stages, edges and tables, in no order.
#[derive(Default)]
pub(super) struct Draft {
    pub stages: Vec<DraftStage>,
    pub taps: Vec<Tap>,
    pub edges: Vec<Edge>,
    pub tables: Vec<Table>,
    /// Where the rows of nodes can be counted.
    pub spots: Vec<(Subject, Spot)>,
}

/// A stage, whose operators are the taps below `source_tap`.
pub(super) struct DraftStage {
    pub scope: Scope,
    pub placement: Placement,
    pub source: Source,
    pub source_tap: TapId,
    /// The tables that its joins read.
    pub lookups: Vec<TableId>,
}

/// A place in a stage where rows can be read: its source, or one of its operators.
pub(super) struct Tap {
    pub stage: StageId,
    /// `None` for the source.
    pub operator: Option<Operator>,
    pub schema: SchemaRef,
    pub origin: Arc<str>,
    pub readers: Vec<TapId>,
    /// Whether it is at or below an [`Operator::UnlessLast`].
    pub is_guarded: bool,
}

/// On whose behalf an operator runs.
#[derive(Clone)]
pub(super) struct Owner {
    /// The query, as an error would name it.
    pub origin: Arc<str>,
    /// Whether the last iteration leaves it out.
    pub is_feedback: bool,
}

impl Draft {
    /// Adds an empty table.
    pub fn add_table(&mut self, role: Role, scope: Scope, placement: Placement, schema: SchemaRef) -> TableId {
        self.tables.push(Table { role, scope, placement, schema, fingerprint: 0, by_split: None, has_repeats: false });
        self.tables.len() - 1
    }

    /// Adds a stage without operators, and gives its source.
    pub fn add_stage(&mut self, scope: Scope, placement: Placement, source: Source, schema: SchemaRef) -> TapId {
        let (stage, source_tap) = (self.stages.len(), self.taps.len());
        self.stages.push(DraftStage { scope, placement, source, source_tap, lookups: vec![] });
        self.taps.push(Tap { stage, operator: None, schema, origin: "".into(), readers: vec![], is_guarded: false });
        source_tap
    }

    /// Adds a stage that reads a table, and gives its source.
    pub fn read(&mut self, table: TableId, scope: Scope, placement: Placement) -> TapId {
        self.add_stage(scope, placement, Source::Table(table), self.tables[table].schema.clone())
    }

    /// The stage of a tap.
    pub fn stage(&self, tap: TapId) -> &DraftStage {
        &self.stages[self.taps[tap].stage]
    }

    /// The table whose rows a tap gives unchanged.
    pub fn table_at(&self, tap: TapId) -> Option<TableId> {
        match self.stage(tap).source {
            Source::Table(table) if self.taps[tap].operator.is_none() => Some(table),
            _ => None,
        }
    }

    /// Has `operator` read `tap`, unless an equal one already does.
    pub fn attach(&mut self, tap: TapId, operator: Operator, schema: SchemaRef, owner: &Owner) -> TapId {
        let tap = if operator == Operator::UnlessLast { tap } else { self.guarded(tap, owner) };
        let is_equal = |reader: &&TapId| self.taps[**reader].operator.as_ref() == Some(&operator);
        if let Some(equal) = self.taps[tap].readers.iter().find(is_equal) {
            return *equal;
        }
        let (stage, reader) = (self.taps[tap].stage, self.taps.len());
        if let Operator::Join(table, _) | Operator::Fetch(table, ..) = operator {
            self.stages[stage].lookups.push(table);
        }
        let is_guarded = self.taps[tap].is_guarded || operator == Operator::UnlessLast;
        let origin = owner.origin.clone();
        self.taps.push(Tap { stage, operator: Some(operator), schema, origin, readers: vec![], is_guarded });
        self.taps[tap].readers.push(reader);
        reader
    }

    /// Where the operators of `owner` read the rows of `tap`.
    pub fn guarded(&mut self, tap: TapId, owner: &Owner) -> TapId {
        if !owner.is_feedback || self.taps[tap].is_guarded || self.stage(tap).scope != Scope::EachVersion {
            return tap;
        }
        self.attach(tap, Operator::UnlessLast, self.taps[tap].schema.clone(), owner)
    }

    /// Adds an edge from a tap.
    pub fn send(&mut self, tap: TapId, route: Route, to: Target, owner: &Owner) {
        self.edges.push(Edge { from: self.taps[tap].stage, route, to });
        self.attach(tap, Operator::Send(self.edges.len() - 1), self.taps[tap].schema.clone(), owner);
    }

    /// Where the rows of a tap are already sent by this route.
    pub fn targets(&self, tap: TapId, route: &Route) -> impl Iterator<Item = Target> {
        self.taps[tap].readers.iter().filter_map(move |reader| match self.taps[*reader].operator {
            Some(Operator::Send(edge)) if self.edges[edge].route == *route => Some(self.edges[edge].to),
            _ => None,
        })
    }

    /// The stages that send to `target`.
    pub fn senders(&self, target: Target) -> impl Iterator<Item = StageId> {
        self.edges.iter().filter(move |edge| edge.to == target).map(|edge| edge.from)
    }

    /// The tables that must be complete before a stage starts.
    pub fn awaited(&self, stage: StageId) -> impl Iterator<Item = TableId> {
        let source = if let Source::Table(table) = self.stages[stage].source { Some(table) } else { None };
        source.into_iter().chain(self.stages[stage].lookups.iter().copied())
    }

    /// The stages whose rows a stage reads, directly or through a table.
    pub fn feeders(&self, stage: StageId) -> Vec<StageId> {
        let targets = self.awaited(stage).map(Target::Table).chain([Target::Stage(stage)]);
        targets.flat_map(|target| self.senders(target)).collect()
    }

    /// Whether `test` holds of any stage on whose rows a table depends.
    pub fn any_upstream(&self, table: TableId, test: impl Fn(StageId) -> bool) -> bool {
        let mut is_seen = vec![false; self.stages.len()];
        let mut pending: Vec<_> = self.senders(Target::Table(table)).collect();
        while let Some(stage) = pending.pop() {
            if !std::mem::replace(&mut is_seen[stage], true) {
                if test(stage) {
                    return true;
                }
                pending.extend(self.feeders(stage));
            }
        }
        false
    }
}

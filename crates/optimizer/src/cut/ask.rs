//! Sends keys instead of rows.
//!
//! When both sides of a join are large, hashing the probing rows moves all their columns, and piles a hot key's rows
//! on one shard. Here they stay where they are. Each worker asks the shards for the keys that it has, each key once,
//! and gets back just the rows that match. It then joins as if the whole table had been broadcast.

use arrow::datatypes::DataType;
use baton_plan::{
    Aggregation, Expr, Join, JoinKind, NodeId, Operator, Placement, Relation, Role, Route, Source, Target, fields_of,
    schema_of,
};

use super::{
    Cutter,
    flow::{Flow, Stored},
};

/// The keys of a join, and which of them the looked-up table is sharded by.
pub(super) struct Question<'a> {
    pub probe_keys: Vec<&'a Expr>,
    pub lookup_keys: Vec<&'a Expr>,
    pub sharded_by: &'a [usize],
    pub nulls_match: bool,
}

impl Cutter<'_> {
    /// A table that has, on each worker, those rows of `sharded` that match any of its rows of `probe`.
    pub(super) fn ask(
        &mut self,
        node: NodeId,
        lookup_side: usize,
        probe: &Flow,
        sharded: &Stored,
        question: Question,
    ) -> Stored {
        let (scope, owner) = (self.scope(node), self.owner(node));
        let keys: Vec<Expr> = question.probe_keys.iter().map(|key| probe.bind(key)).collect();
        let mut fields: Vec<_> =
            keys.iter().map(|key| (self.draft.name(probe.tap, key), key.data_type.clone())).collect();
        let own_keys = Operator::PartialAggregate(Aggregation { keys, calls: vec![] });
        let asking = self.draft.attach(probe.tap, own_keys, schema_of(fields.clone()), &owner);

        fields.push(("asker".into(), DataType::Int32));
        let mut asked = self.draft.add_stage(scope, Placement::Sharded, Source::Edges, schema_of(fields.clone()));
        let to = Target::Stage(self.draft.taps[asked].stage);
        self.draft.send(asking, Route::Ask(question.sharded_by.to_vec()), to, &owner);

        let columns: Vec<Expr> =
            fields.iter().enumerate().map(|(at, field)| Expr::column(at, field.1.clone())).collect();
        let lookup = Flow { tap: asked, columns: sharded.columns.clone() };
        let keys = columns.iter().cloned().zip(question.lookup_keys.iter().map(|key| lookup.bind(key))).collect();
        let join = Join {
            kind: JoinKind::Inner,
            keys,
            nulls_match: question.nulls_match,
            condition: None,
            is_subquery: false,
            domain: vec![],
        };
        // Where the question is only whether a key is on a list, most are not, and to find that out costs less than the
        // next step.
        if matches!(&self.graph.nodes[node].relation, Relation::Join(_, _, join) if !join.kind.gives_right_columns()) {
            let listed = Operator::Join(sharded.table, Join { kind: JoinKind::Semi, ..join.clone() });
            asked = self.draft.attach(asked, listed, schema_of(fields.clone()), &owner);
        }
        // Several lanes of one worker may have asked for a key, and it must get each row once.
        let distinct = Operator::Aggregate(Aggregation { keys: columns.clone(), calls: vec![] });
        let asked = self.draft.attach(asked, distinct, schema_of(fields.clone()), &owner);

        fields.extend(fields_of(&self.draft.tables[sharded.table].schema));
        let found = self.draft.attach(asked, Operator::Join(sharded.table, join), schema_of(fields), &owner);

        let found =
            Flow { tap: found, columns: lookup.columns.iter().map(|at| at.map(|at| at + columns.len())).collect() };
        let kept = &self.facts.needs.inputs[node][lookup_side];
        let answer = kept.iter().map(|column| self.draft.column(&found, *column)).chain(columns.last().cloned());
        let answer = self.draft.select(found.tap, answer.collect(), &owner);
        let schema = schema_of(fields_of(&self.draft.taps[answer].schema).into_iter().take(kept.len()));
        let table = self.draft.add_table(Role::Rows, scope, Placement::Scattered, schema);
        self.draft.send(answer, Route::Answer, Target::Table(table), &owner);
        Stored { table, columns: Flow::having(answer, sharded.columns.len(), kept.iter().copied()).columns }
    }
}

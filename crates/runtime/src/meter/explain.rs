//! Puts a worker group's reading beside the plan that it is of.

use std::collections::BTreeMap;

use baton_plan::{EdgeId, Operator, Plan, Role, Route, Scope, Site, Source, StageId, Target};
use baton_protocol::{
    Version,
    explanation::{self, Edge, Effort, Explanation, Part, Progress, Stage, Step, When},
    record::RunRecord,
};

use super::{
    Reading,
    reading::{Suspect, Totals, WorkerReading},
    timeline,
};

/// A run's plan, with what each part of it has done. The reading must [fit](Reading::fits) the plan.
pub fn explain(plan: &Plan, reading: &Reading, record: &RunRecord) -> Explanation {
    Figures { plan, reading }.explanation(record)
}

struct Figures<'a> {
    plan: &'a Plan,
    reading: &'a Reading,
}

impl Figures<'_> {
    fn explanation(&self, record: &RunRecord) -> Explanation {
        let workers = &self.reading.workers;
        let absent = record.workers.iter().enumerate().filter(|(rank, _)| !workers.contains_key(rank));
        Explanation {
            status: record.status(),
            first_version: self.reading.first,
            epochs: self.reading.epochs,
            versions: workers.values().map(|worker| worker.versions).max().unwrap_or(0),
            absent: absent.filter(|_| record.epoch == self.reading.epoch).map(|(_, name)| name.clone()).collect(),
            replans: record.replans.history(),
            once: self.part(Scope::Once, |worker| worker.once),
            in_loop: self.part(Scope::EachVersion, |worker| worker.in_loop),
            iterations: timeline::iterations(&Vec::from_iter(workers.values().map(|it| (&*it.name, &it.timeline)))),
            stages: (0..self.plan.stages.len()).map(|stage| self.stage(stage)).collect(),
            edges: (0..self.plan.edges.len()).map(|edge| self.edge(edge)).collect(),
        }
    }

    fn part(&self, scope: Scope, totals: fn(&WorkerReading) -> Totals) -> Part {
        let effort = |worker: &WorkerReading| {
            let Totals { busy_s, network_bytes, sinks, .. } = totals(worker);
            Effort { worker: worker.name.clone(), busy_s, network_bytes, sorted_rows: sinks.rows }
        };
        let mut workers: Vec<_> = self.reading.workers.values().map(effort).collect();
        workers.sort_by(|a, b| b.busy_s.total_cmp(&a.busy_s));
        let mut steps = self.steps(scope);
        let stages = self.plan.stages.iter().zip(&self.reading.stages).filter(|(stage, _)| stage.scope == scope);
        let in_stages_s: f64 = stages.map(|(_, figures)| figures.busy_s).sum();
        let in_steps_s: f64 = steps.iter().map(|step| step.busy_s).sum();
        let all_s: f64 = workers.iter().map(|worker| worker.busy_s).sum();
        let rest = |name: &str, busy_s: f64| Step { name: name.into(), busy_s: busy_s.max(0.0), ..Step::default() };
        steps.push(rest("(setting up lanes: compiling rules, indexing tables)", in_stages_s - in_steps_s));
        let mut sorting = rest("(sorting and encoding the sinks)", 0.0);
        for sinks in self.reading.workers.values().map(|worker| totals(worker).sinks) {
            sorting.rows += sinks.rows;
            sorting.busy_s += sinks.busy_s;
        }
        steps.push(rest("(filling tables, and Loop End)", all_s - in_stages_s - sorting.busy_s));
        steps.extend((scope == Scope::EachVersion).then_some(sorting));
        steps.sort_by(|a, b| b.busy_s.total_cmp(&a.busy_s));
        let elapsed_s = self.reading.workers.values().map(|worker| totals(worker).elapsed_s).fold(0.0, f64::max);
        Part { elapsed_s, steps, workers }
    }

    fn steps(&self, scope: Scope) -> Vec<Step> {
        let mut steps = BTreeMap::<String, Step>::new();
        let stages = self.plan.stages.iter().zip(&self.reading.stages);
        for (stage, figures) in stages.filter(|(stage, figures)| stage.scope == scope && figures.busy_s > 0.0) {
            let input = self.input(&stage.source);
            let reader = steps.entry(input.clone().unwrap_or_else(|| stage.pipes[0].origin.to_string())).or_default();
            if input.is_some() {
                reader.rows += figures.rows;
                reader.bytes += figures.bytes;
            }
            reader.busy_s += figures.reading_s + figures.settling_s;
            for (pipe, operator) in stage.operators().into_iter().zip(&figures.operators) {
                let step = steps.entry(pipe.origin.to_string()).or_default();
                step.rows = step.rows.max(operator.rows_in).max(operator.rows_out);
                step.busy_s += operator.busy_s;
                step.network_bytes += operator.network_bytes;
                if let Operator::Send(edge) = pipe.operator {
                    let edge = &self.reading.edges[edge];
                    step.bytes += edge.bytes;
                    step.network_bytes += edge.network_bytes;
                    step.busy_s += edge.encoding_s;
                }
            }
        }
        steps.into_iter().map(|(name, step)| Step { name, ..step }).collect()
    }

    fn stage(&self, id: StageId) -> Stage {
        let (stage, figures) = (&self.plan.stages[id], &self.reading.stages[id]);
        let operators = stage.operators().into_iter().zip(self.plan.describe_operators(id)).zip(&figures.operators);
        let operators = operators.enumerate().map(|(at, ((pipe, line), figures))| {
            let row_counter =
                self.plan.row_counters.iter().find(|row_counter| row_counter.site == Site::Operator(id, at));
            let edge = if let Operator::Send(edge) = pipe.operator { Some(edge) } else { None };
            explanation::Operator {
                line,
                step: pipe.origin.to_string(),
                rows_in: figures.rows_in,
                rows_out: figures.rows_out,
                fetch_bytes: figures.network_bytes,
                rows_in_doubt: figures.rows_in_doubt,
                rows_in_program: figures.rows_in_program,
                expected_rows: row_counter.map(|row_counter| row_counter.expected_rows),
                busy_s: figures.busy_s + edge.map_or(0.0, |edge| self.reading.edges[edge].encoding_s),
                edge,
            }
        });
        let standing = &figures.standing;
        let progress = standing.oldest().map(|oldest| Progress {
            oldest,
            newest: standing.newest_begun,
            behind: (standing.finishers(oldest) > 0).then(|| self.name(figures.behind)),
        });
        let when = match stage.scope {
            Scope::Once => When::Once,
            Scope::EachVersion => When::InLoop,
            Scope::Until => When::Until,
        };
        let has_run = progress.is_some() || figures.slots > 0;
        Stage {
            when,
            title: self.plan.describe_stage(id),
            input: self.input(&stage.source),
            rows: figures.rows,
            bytes: figures.bytes,
            scanned: figures.scanned,
            busy_s: figures.busy_s,
            reading_s: figures.reading_s,
            settling_s: figures.settling_s,
            settling_rows: figures.settling_rows,
            skipping: self.plan.describe_skipping(id),
            done_after_s: figures.done_after_s,
            slowest: has_run.then(|| (self.name(figures.slowest), figures.slowest.busy_s)),
            progress,
            operators: operators.collect(),
        }
    }

    fn edge(&self, id: EdgeId) -> Edge {
        let (edge, figures) = (&self.plan.edges[id], &self.reading.edges[id]);
        let stages = 0..self.plan.stages.len();
        let (readers, role) = match edge.to {
            Target::Stage(stage) => (vec![stage], Role::Rows),
            Target::Table(table) => {
                let readers = stages.filter(|&stage| self.plan.stages[stage].tables_read().contains(&table));
                (readers.collect(), self.plan.tables[table].role)
            }
        };
        Edge {
            from: edge.from,
            readers,
            end: match edge.to {
                Target::Table(table) if role != Role::Rows => Some(self.plan.table_name(table)),
                _ => None,
            },
            is_feedback: matches!(role, Role::StartState(_) | Role::NextState(_)),
            crosses_network: edge.route != Route::Local || matches!(role, Role::Sink(_)),
            rows: figures.rows,
            bytes: figures.bytes,
            network_bytes: figures.network_bytes,
            blocked_s: figures.blocked_s,
            blocked_lanes: figures.blocked_lanes,
            markers: self.markers(id),
        }
    }

    fn markers(&self, id: EdgeId) -> Vec<(Version, u64)> {
        let edge = &self.plan.edges[id];
        let senders = &self.reading.stages[edge.from].standing;
        let receivers = match edge.to {
            Target::Stage(stage) => &self.reading.stages[stage].standing,
            Target::Table(table) => &self.reading.tables[table],
        };
        let Some(oldest) = receivers.oldest() else { return Vec::new() };
        let passed = |version| if edge.route == Route::Local { receivers.finishers(version) } else { 0 };
        let in_flight = |version| (version, senders.finishers(version).saturating_sub(passed(version)));
        (oldest..=senders.newest_begun).map(in_flight).filter(|(_, senders)| *senders > 0).collect()
    }

    fn input(&self, source: &Source) -> Option<String> {
        let Source::Inputs { inputs, .. } = source else { return None };
        let more = if inputs.len() > 1 { format!(" and {} more", inputs.len() - 1) } else { String::new() };
        Some(format!("input `{}`{more}", self.plan.graph.inputs[inputs[0]].name))
    }

    fn name(&self, suspect: Suspect) -> String {
        self.reading.workers.get(&suspect.rank()).map(|worker| worker.name.clone()).unwrap_or_default()
    }
}

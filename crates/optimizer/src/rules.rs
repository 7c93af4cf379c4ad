//! Every rewrite rule, in the order in which they run. The comment on each says why it has that place.

use baton_plan::{Counts, Graph, Plan, Replan, Sizing, Strategy};

use crate::{
    analysis::Facts,
    layout::{self, Choice},
    reuse::*,
    rewrite::*,
    switches::DisabledRules,
};

/// A rewrite, and when it is made.
pub(crate) struct Rule {
    /// What its switch and its snapshot are called.
    pub name: &'static str,
    pub when: When,
    apply: Apply,
}

#[derive(Clone, Copy)]
pub(crate) enum When {
    /// Unless it is switched off.
    Enabled,
    /// Likewise, and until this function says that the run has needed a column that the rule dropped.
    Speculative(fn(Sizing) -> bool),
    /// Until then too, but without a switch. It decides which columns are decoded, and so which damage fails a run.
    Binding(fn(Sizing) -> bool),
    /// Always, because the operators cannot run a graph that it would have changed.
    Required,
    /// Once an expression of the run has failed.
    TrackingErrors,
}

enum Apply {
    /// It goes by the graph alone, so it does the same in every plan of a run.
    Graph(fn(Graph) -> Graph),
    /// Likewise, but it is told whether to be cautious: see [`DisabledRules::and_venturing`].
    Moves(fn(Graph, bool) -> Graph),
    /// Likewise, but it is told whether a failure that it brings about would only cost the run a second plan.
    Risks(fn(Graph, bool) -> Graph),
    /// It goes by sizes, so each replan decides anew. These rules run last, when each node has its scope.
    Sized(fn(Facts, Sizing) -> Facts),
    /// Likewise, but it only proposes: the cost model prices the run with it and without.
    Priced(fn(Facts, Sizing) -> Facts),
    /// It leaves the graph alone, and gives the layout one more choice.
    Layout,
    /// It changes the stages that the graph has been cut into.
    Stages(fn(&mut Plan)),
}

const fn rule(name: &'static str, when: When, apply: Apply) -> Rule {
    Rule { name, when, apply }
}

pub(crate) const RULES: &[Rule] = {
    use Apply::*;
    use When::*;
    &[
        // First, because the other rules change a node only if they know all of its readers.
        rule("merge-equal-nodes", Enabled, Graph(merge::merge_equal_nodes)),
        // Before any rule moves the list of places away from its `unnest`.
        rule("drop-unread-places", Enabled, Graph(places::drop_unread_places)),
        // These two come before errors are tracked, so that a dropped column gets no column for its errors.
        rule("prune-rule-columns", Binding(|sizing| sizing.all_rule_columns), Graph(rule_columns::prune_rule_columns)),
        rule(
            "prune-tie-breakers",
            Speculative(|sizing| sizing.all_tie_breakers),
            Graph(tie_breakers::prune_tie_breakers),
        ),
        // Before any rule copies a column's name into a node of its own.
        rule("name-columns", Enabled, Graph(names::pass_names_back)),
        // It leaves the value of each condition as it is. Once errors are tracked, it could no longer see into them.
        rule("factor-disjunctions", Enabled, Graph(disjunctions::factor_disjunctions)),
        // It defines when a run fails, so it must see each expression where the workflow has it: nothing has moved yet.
        rule("track-errors", TrackingErrors, Graph(errors::track_errors)),
        // Before push-down, which would put different filters below the two sides of its join.
        rule("window-row-totals", Enabled, Graph(row_totals::window_row_totals)),
        // Before push-down, as a filter can pass the join that this makes, and could not pass the window.
        rule("join-partition-totals", Enabled, Graph(partition_totals::join_partition_totals)),
        // After the rule above, whose aggregates may have constant keys too.
        rule("lift-constant-keys", Enabled, Graph(constant_keys::lift_constant_keys)),
        // Before gates are closed, which would put filters between the unions of a chain.
        rule("flatten-unions", Enabled, Graph(unions::flatten_unions)),
        // Before push-down, which would move each gate by itself and hide that several readers have the same one.
        rule("close-gates-early", Enabled, Graph(gates::close_gates_early)),
        // Before push-down, which can then take filters to both sides of these joins.
        rule("simplify-outer-joins", Enabled, Graph(outer_joins::simplify_outer_joins)),
        // Before hoisting, so that an expression is computed ahead of the loop only for the rows that are left.
        rule("push-down", Enabled, Moves(pushdown::push_down_with)),
        // After push-down, which has brought each reader's filters to the shared node. Before the next, which then has none to filter.
        rule("split-searched-joins", Enabled, Moves(shared_joins::split_searched_joins)),
        // After push-down, which has brought each reader's filters to the shared node.
        rule("filter-shared-steps", Enabled, Graph(shared_filters::filter_shared_steps)),
        // After push-down, which has brought the filters below the joins, where this looks for them.
        rule("infer-filters", Enabled, Graph(inferred_filters::infer_filters)),
        // After the rules that filter tables, as it gives some a second reader. Before ordering, which it clears the way for.
        rule("free-comma-joins", Enabled, Graph(comma_joins::free_comma_joins)),
        // After the rules that filter its tables, whose sizes it goes by.
        rule("order-joins", Enabled, Moves(join_order::order_joins)),
        // After ordering and push-down, which would both undo it.
        rule("search-moving-ranges", Enabled, Moves(range_joins::search_moving_ranges)),
        // After ordering, which has put the joins that drop the most rows first.
        rule("distribute-joins-over-unions", Enabled, Graph(union_joins::distribute_joins_over_unions)),
        // After ordering, as it gives nodes a second reader, and so would fix the order that was written.
        rule("reduce-by-semi-joins", Enabled, Graph(semi_join_reduction::reduce_by_semi_joins)),
        // After everything that moves nodes out of the loop, as it adds columns to the last node before the loop.
        rule("hoist-fixed-parts", Enabled, Risks(hoist::hoist_fixed_parts)),
        // After hoisting, which has settled what runs once, and would take them back below a join.
        rule("compute-reasons-late", Enabled, Graph(late_reasons::compute_reasons_late)),
        // After hoisting, which would undo it, and whose costly parts may read the same features.
        rule("narrow-features", Enabled, Graph(narrow_features::narrow_features)),
        // After hoisting, which leaves the fixed searches of a text just above the last join before the loop.
        rule("search-text-early", Enabled, Graph(early_text::search_text_early)),
        // After hoisting, which turns a fixed search of a text into a cheap test of a column.
        rule("test-cheap-parts-first", Enabled, Graph(cheap_tests::test_cheap_parts_first)),
        // After the last rule that adds or moves a join which could have such keys.
        rule("compute-varying-keys", Required, Graph(join_keys::compute_varying_keys)),
        // Late, because the rules above handle one aggregate better than two levels of them and a join.
        rule("split-distinct-aggregates", Required, Graph(distinct::split_distinct_aggregates)),
        // The rules above add nodes for each reader separately, and some of those are equal.
        rule("merge-new-nodes", Enabled, Graph(merge::merge_equal_nodes)),
        // It undoes some of push-down, where sizes show that this pays.
        rule("look-up-carried-rows", Enabled, Sized(carried_joins::look_up_carried_rows)),
        // Before range buckets, as it looks for whole windows, and leaves them far fewer rows.
        rule("push-down-top-k", Enabled, Priced(top_k_pushdown::push_down_top_k)),
        // Last for the graph, because no other rule understands the many nodes that it makes of one window.
        rule("cut-into-range-buckets", Enabled, Sized(range_buckets::cut_into_range_buckets)),
        rule(FETCH_BY_KEY, Enabled, Layout),
        // It needs to know which operators share a stage.
        rule("skip-settled-rows", Enabled, Stages(Plan::skip_settled_rows)),
        // After `skip-settled-rows`, which it turns off for a stage whose whole result is fixed.
        rule("reuse-fixed-keys", Enabled, Stages(fixed_keys::reuse_fixed_keys)),
        // It only marks operators, and looks at no other marks.
        rule("stream-sorted-groups", Enabled, Stages(streaming::stream_sorted_groups)),
        rule(EXCHANGE_BY_MACHINE, Enabled, Layout),
        // After `reuse-fixed-keys`, whose numbered groups it keeps the totals of.
        rule("update-changed-rows", Enabled, Stages(incremental::update_changed_rows)),
        rule(KEEP_PARTIAL_GROUPS, Enabled, Layout),
        rule(OVERLAP_VERSIONS, Enabled, Layout),
    ]
};

/// Lets a join before the loop fetch its matches: see `layout/fetch.rs`.
pub(crate) const FETCH_BY_KEY: &str = "fetch-by-key";

/// Lets an exchange of the loop take two steps: see `layout/machines.rs`.
pub(crate) const EXCHANGE_BY_MACHINE: &str = "exchange-by-machine";

/// Lets a split's partial groups be kept beside its rows: see `cut/partial_groups.rs`.
pub(crate) const KEEP_PARTIAL_GROUPS: &str = "keep-partial-groups";

/// Keeps a stage that reads an input's rows from waiting for the newest state: see `cut/join.rs`.
pub(crate) const OVERLAP_VERSIONS: &str = "overlap-versions";

/// Whether the layout may make the choice that has this name.
pub(crate) fn is_enabled(name: &str, graph: &Graph, sizing: Sizing) -> bool {
    !DisabledRules(sizing.disabled_rules).drawn_for(graph).contains(position_of(name))
}

pub(crate) fn position_of(name: &str) -> usize {
    RULES.iter().position(|rule| rule.name == name).expect("there is such a rule")
}

fn active(graph: &Graph, sizing: Sizing) -> Vec<&'static Apply> {
    let disabled = DisabledRules(sizing.disabled_rules).drawn_for(graph);
    let is_active = |(position, rule): &(usize, &Rule)| match rule.when {
        When::Enabled => !disabled.contains(*position),
        When::Speculative(was_wrong) => !disabled.contains(*position) && !was_wrong(sizing),
        When::Binding(was_wrong) => !was_wrong(sizing),
        When::Required => true,
        When::TrackingErrors => sizing.tracks_errors,
    };
    RULES.iter().enumerate().filter(is_active).map(|(_, rule)| &rule.apply).collect()
}

/// A large graph takes seconds to plan, so other work may have the thread before each rule.
fn in_turns(rules: &[&'static Apply]) -> impl Iterator<Item = &'static Apply> {
    rules.iter().copied().inspect(|_| baton_sandbox::Supervisor::checkpoint())
}

/// A graph after the rules that all plans of a run have in common.
pub(crate) struct Rewritten {
    pub facts: Facts,
    sizing: Sizing,
    rules: Vec<&'static Apply>,
}

impl Rewritten {
    pub fn new(graph: &Graph, sizing: Sizing) -> Self {
        let rules = active(graph, sizing);
        let graph = in_turns(&rules).fold(drop_unread(graph.clone()), |graph, rule| match rule {
            Apply::Graph(apply) => apply(graph),
            Apply::Moves(apply) => apply(graph, DisabledRules(sizing.disabled_rules).is_cautious()),
            Apply::Risks(apply) => apply(graph, !sizing.tracks_errors),
            Apply::Sized(_) | Apply::Priced(_) | Apply::Layout | Apply::Stages(_) => graph,
        });
        Self { facts: Facts::of(scopes::assign_scopes(graph)), sizing, rules }
    }

    /// Applies the rules that go by sizes. A node that is not among the `counts` has its size guessed.
    pub fn shaped_by(&self, counts: &Counts, declines_priced_rules: bool) -> Facts {
        in_turns(&self.rules).fold(self.facts.clone(), |facts, rule| match rule {
            Apply::Graph(_) | Apply::Moves(_) | Apply::Risks(_) | Apply::Layout | Apply::Stages(_) => facts,
            Apply::Priced(_) if declines_priced_rules => facts,
            Apply::Sized(apply) | Apply::Priced(apply) => apply(facts.counted(counts), self.sizing),
        })
    }

    /// The one or two graphs that can be made so, each with whether it declines those rules.
    pub fn shapes(&self, counts: &Counts) -> Vec<(Facts, bool)> {
        let mut shapes = vec![(self.shaped_by(counts, false), false)];
        let is_reshaped = shapes[0].0.names != self.facts.names;
        let plain = is_reshaped.then(|| self.shaped_by(counts, true)).filter(|plain| plain.names != shapes[0].0.names);
        shapes.extend(plain.map(|plain| (plain, true)));
        shapes
    }

    /// The graph that a plan is cut from, and its layout. Unless a replan has chosen them, they are the cheapest.
    pub fn laid_out(&self, replan: &Replan) -> (Facts, Vec<Choice>, bool) {
        let shapes = match replan.picks.is_empty() && !matches!(self.sizing.strategy, Strategy::Random(_)) {
            true => self.shapes(&replan.shaping),
            false => {
                vec![(self.shaped_by(&replan.shaping, replan.declines_priced_rules), replan.declines_priced_rules)]
            }
        };
        let lay_out = |(facts, declines): (Facts, bool)| {
            let facts = facts.counted(&replan.counts);
            let (layout, price) = layout::lay_out(&facts, self.sizing, &replan.picks);
            (price, (facts, layout, declines))
        };
        shapes.into_iter().map(lay_out).min_by(|a, b| a.0.total_cmp(&b.0)).expect("there is a shape").1
    }

    /// Applies the rules for stages.
    pub fn finish(&self, plan: &mut Plan) {
        for rule in in_turns(&self.rules) {
            if let Apply::Stages(apply) = rule {
                apply(plan);
            }
        }
    }
}

//! The rivals. Each is an order of the runs, and a part of each worker that is shared out whatever the order.

#[derive(Clone, Copy, PartialEq)]
pub enum Order {
    /// Small runs first. A worker takes three of the others, and the rest wait.
    Slots,
    Arrival,
    LeastServed,
    /// By arrival plus three times the time alone.
    Deadline,
    /// The Fair Sojourn Protocol: by when each would end if analysts shared the fleet's capacity equally.
    FairSojourn,
    /// The same, but only the work that really gets done is shared.
    FairSojournByService,
    LeastLeft,
    /// By the work that is left of the run and of its analyst's shorter ones.
    Backlog,
    /// The same, divided by one more for every 30 s of the run's age.
    AgedBacklog,
}

#[derive(Clone, Copy)]
pub enum Shares {
    ByAnalyst,
    ByWidth,
}

pub struct Policy {
    pub name: &'static str,
    pub order: Order,
    pub shared_part: f32,
    pub shares: Shares,
}

const fn policy(name: &'static str, order: Order, shared_part: f32, shares: Shares) -> Policy {
    Policy { name, order, shared_part, shares }
}

const fn strict(name: &'static str, order: Order) -> Policy {
    policy(name, order, 0.0, Shares::ByWidth)
}

pub static POLICIES: [Policy; 14] = [
    policy("two sizes, three slots", Order::Slots, 1.0, Shares::ByAnalyst),
    policy("equal shares", Order::LeastServed, 1.0, Shares::ByAnalyst),
    strict("first come", Order::Arrival),
    strict("least served", Order::LeastServed),
    strict("earliest deadline", Order::Deadline),
    strict("fair sojourn", Order::FairSojourn),
    strict("fair sojourn by service", Order::FairSojournByService),
    strict("least backlog", Order::Backlog),
    policy("fair sojourn by service, 1/5 shared", Order::FairSojournByService, 0.2, Shares::ByAnalyst),
    policy("least left, 1/5 shared", Order::LeastLeft, 0.2, Shares::ByAnalyst),
    policy("aged backlog, 1/5 shared", Order::AgedBacklog, 0.2, Shares::ByAnalyst),
    policy("least backlog, 1/5 shared by width", Order::Backlog, 0.2, Shares::ByWidth),
    policy("least backlog, 1/2 shared", Order::Backlog, 0.5, Shares::ByAnalyst),
    policy("least backlog, 1/5 shared", Order::Backlog, 0.2, Shares::ByAnalyst),
];

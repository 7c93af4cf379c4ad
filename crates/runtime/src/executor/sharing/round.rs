//! One shared stage in one version on one worker: gives its lanes their rows, and speaks for its [`Claims`].

use std::sync::{Arc, atomic::Ordering::Relaxed};

use baton_host::Shared;
use baton_plan::StageId;
use baton_protocol::{
    Version,
    sharing::{Balance, Claim, Claims, Grant},
};

use super::{copies::Known, lots::Lots};
use crate::{
    executor::{Executor, lane::Feed},
    memory::{SpillBuffer, Stored},
    message::{Body, Fault, ShareStep},
};

/// See the module.
pub(in crate::executor) struct Round {
    version: Version,
    stage: StageId,
    lots: Arc<Lots>,
    /// By lot, what its owner had offered when the version began.
    known: Vec<Option<Arc<Known>>>,
    state: Shared<State>,
}

struct State {
    claims: Claims,
    /// By lot, the copy and how many of its pieces count. It is held from the first question on.
    copies: Vec<Option<(Arc<Stored>, usize)>>,
    balance: Balance,
}

impl Round {
    pub(super) fn begin(
        executor: &Arc<Executor>,
        (version, stage): (Version, StageId),
        lots: Arc<Lots>,
        held: &[usize],
        known: Vec<Option<Arc<Known>>>,
    ) -> Arc<Self> {
        let sizes = Vec::from_iter(lots.pieces.iter().map(Vec::len));
        let claims = Claims::new(&sizes, |lot| held[lot], |lot| known[lot].is_some());
        let state = Shared::new(State { claims, copies: vec![None; known.len()], balance: lots.balance });
        let round = Arc::new(Self { version, stage, lots, known, state });
        round.change(executor, |_| ());
        round
    }

    /// A lane's next rows, and whether they are its last.
    pub async fn feed(self: &Arc<Self>, executor: &Arc<Executor>) -> (Feed, bool) {
        let is_last = |State { claims, .. }: &mut State| {
            (claims.backlog() > 0 || !claims.expects_more()).then(|| !claims.expects_more())
        };
        let is_last = self.state.wait(is_last).await;
        let (round, executor) = (self.clone(), executor.clone());
        (Box::new(std::iter::from_fn(move || Some(round.next_piece(&executor)?.load()))), is_last)
    }

    fn next_piece(&self, executor: &Arc<Executor>) -> Option<Arc<SpillBuffer>> {
        self.change(executor, |state| {
            let (name, piece) = match state.claims.take()? {
                Claim::Own(lot, position) => self.lots.pieces[lot][position].clone(),
                Claim::Borrowed(lot, position) => {
                    let (copy, _) = state.copies[lot].as_ref().expect("only what is held is granted");
                    let buffer = &copy.spill_buffers[position];
                    executor.memory.cache.borrowed_rows.fetch_add(buffer.rows as u64, Relaxed);
                    (*buffer.name.get().expect("a copy has its name"), buffer.clone())
                }
            };
            state.balance.run(name);
            Some(piece)
        })
    }

    pub(super) fn take_step(&self, executor: &Arc<Executor>, lot: usize, step: ShareStep) -> Result<(), Fault> {
        self.change(executor, |State { claims, .. }| match step {
            ShareStep::Ask(ask) => {
                let mut grant = claims.grant(lot, ask);
                grant.wanted = if executor.sharing.waiting.may_hold_up_others() { grant.wanted } else { 0 };
                executor.send_grant((self.version, self.stage, lot), grant);
                Ok(())
            }
            ShareStep::Grant(grant) => claims.accept(lot, grant).map_err(Fault::garbled),
        })
    }

    pub(super) fn balance(&self) -> Balance {
        self.state.peek(|state| state.balance)
    }

    /// Makes a change, and sends what is then due. It stays locked meanwhile, which keeps an owner's words in order.
    fn change<T>(&self, executor: &Arc<Executor>, change: impl FnOnce(&mut State) -> T) -> T {
        let (version, stage) = (self.version, self.stage);
        self.state.update(|state| {
            let result = change(state);
            let State { claims, copies, .. } = state;
            while let Some(lot) = claims.poll_ended_lot() {
                executor.send_grant((version, stage, lot), Grant::NO_MORE);
            }
            let mut hold = |lot: usize| {
                copies[lot] = copies[lot].take().or_else(|| self.known[lot].as_ref()?.hold(&executor.memory));
                copies[lot].as_ref().map_or(0, |(_, held)| *held)
            };
            while let Some((lot, ask)) = claims.poll_ask(&mut hold) {
                let step = ShareStep::Ask(ask);
                executor.send(executor.sharing.partners.owners[lot], Body::Share { version, stage, lot, step });
            }
            result
        })
    }
}

//! What makes a submission, a pause, a resume, a cancel or a delete take effect at most once. Each is an **order**.
//!
//! A client whose answer is lost sends its request again, and a node may hold a copy for any time. So every copy quotes
//! two numbers. The count of the id's orders voids a copy once any order has been carried out. The number of the
//! command, which the record keeps, tells the client whether that order was its own. Only if it was not does the client
//! quote the new count.

use serde::Deserialize;

use crate::{record::RunRecord, view::Refusal};

/// Drawn at random by a client, and the same in all copies of one request.
pub type CommandId = u64;

/// A record has the commands of so many of its id's newest orders. It also has that of the first, because a client takes
/// every id for new until it is told otherwise.
pub const RECENT_COMMANDS: usize = 32;

/// What a request quotes. Either part may be left out over plain HTTP.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Quote {
    /// The [`RunStatus::orders`](crate::view::RunStatus::orders) that the client last saw.
    pub orders: Option<u64>,
    /// The command that it is a copy of.
    pub command: Option<CommandId>,
}

impl Quote {
    /// Whether another copy of the request has been carried out.
    pub fn is_carried_out(&self, record: &RunRecord) -> bool {
        self.command.is_some() && record.commands.contains(&self.command)
    }

    /// Refuses a request that has not been carried out as far as the record shows, unless it quotes this count of orders.
    pub fn check(&self, id: &str, orders: u64) -> Result<(), Refusal> {
        let Some(seen) = self.orders.filter(|&seen| seen != orders) else { return Ok(()) };
        if self.command.is_some() && seen > 0 && orders.saturating_sub(seen) > RECENT_COMMANDS as u64 {
            return Err(Refusal::Invalid(format!(
                "run {id} has had too many other orders meanwhile to tell whether this one was carried out; \
                 it is not tried again"
            )));
        }
        Err(Refusal::Outdated(orders))
    }
}

impl RunRecord {
    /// Counts an order, unless another has been carried out since its sender looked.
    pub fn take_order(&mut self, quote: Quote) -> Result<(), Refusal> {
        let id = &self.run.id;
        quote.check(id, self.orders).map_err(|refusal| match quote.command {
            Some(_) => refusal,
            None => Refusal::Unavailable(format!("run {id} has just had another order; ask again")),
        })?;
        self.orders += 1;
        self.note_command(quote.command);
        Ok(())
    }

    /// Notes the command of the order that was counted last.
    pub fn note_command(&mut self, command: Option<CommandId>) {
        if self.commands.len() > RECENT_COMMANDS {
            self.commands.remove(1);
        }
        self.commands.push(command);
    }

    /// Changes with every write but an order or a note. So it shows that the coordinator is alive, whatever others do meanwhile.
    pub fn renewals(&self) -> u64 {
        self.sequence.wrapping_sub(self.orders).wrapping_sub(self.notes)
    }

    /// Counts the write by which `writer` puts this in the place of `old`, if it is a note.
    pub fn count_note(&mut self, old: &Self, writer: &str) {
        let is_anothers =
            self.coordinator == old.coordinator && self.coordinator.as_ref().is_some_and(|it| it.name != writer);
        self.notes = old.notes + u64::from(is_anothers && self.orders == old.orders);
    }
}

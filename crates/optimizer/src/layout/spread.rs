//! Where a node's rows are, and how they can be moved.

use baton_plan::Expr;

/// Where a node's rows are.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Spread {
    /// Any worker can make them all by itself: they come from the state, constants and replicated tables.
    Everywhere,
    /// On the worker that holds Loop End.
    Coordinator,
    /// Each on one worker.
    Scattered,
    /// Each in the shard of its key.
    Sharded(Sharding),
}

/// The key that placed some rows.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Sharding {
    /// For each part of the key, in order, the expressions that have its value. There may be none left.
    pub parts: Vec<Vec<Expr>>,
    /// The share of the rows that the most common key may have.
    pub hottest: f64,
}

/// How a node's input reaches it.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Move {
    /// It is used where it is.
    Stay,
    /// To the worker that holds Loop End.
    Coordinator,
    /// To every worker.
    Broadcast,
    /// To the shard of these values.
    Hash(Vec<Expr>),
}

impl Spread {
    /// Rows that have just been hashed by `keys`.
    pub fn hashed(keys: &[Expr], hottest: f64) -> Self {
        Self::Sharded(Sharding { parts: keys.iter().map(|key| vec![key.clone()]).collect(), hottest })
    }

    /// Whether one lane has all rows.
    pub fn is_one_lane(&self) -> bool {
        matches!(self, Self::Everywhere | Self::Coordinator)
    }

    /// For each part of the key that placed the rows, its position among `keys`; if all are there.
    pub fn sharded_by(&self, keys: &[Expr]) -> Option<Vec<usize>> {
        let Self::Sharded(sharding) = self else { return None };
        sharding.parts.iter().map(|part| keys.iter().position(|key| part.contains(key))).collect()
    }

    /// Whether the rows are where hashing them by `keys` would put them.
    pub fn is_hashed_by(&self, keys: &[Expr]) -> bool {
        let Self::Sharded(Sharding { parts, .. }) = self else { return false };
        parts.len() == keys.len() && parts.iter().zip(keys).all(|(part, key)| part.contains(key))
    }

    /// The same places, where `rename` gives the new expressions for each part of the key.
    pub fn renamed(&self, mut rename: impl FnMut(&[Expr]) -> Vec<Expr>) -> Self {
        let Self::Sharded(Sharding { parts, hottest }) = self else { return self.clone() };
        Self::Sharded(Sharding { parts: parts.iter().map(|part| rename(part)).collect(), hottest: *hottest })
    }

    /// The same places, for rows whose first columns are `exprs`.
    pub fn projected(&self, exprs: &[Expr]) -> Self {
        self.renamed(|part| {
            let kept = exprs.iter().enumerate().filter(|(_, expr)| part.contains(expr));
            kept.map(|(column, expr)| Expr::column(column, expr.data_type.clone())).collect()
        })
    }
}

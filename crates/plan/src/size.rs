//! How large a graph and its nodes are.

use std::{collections::BTreeMap, sync::Arc};

use crate::{Expr, Graph, Node, TooLarge, check_type};

impl Node {
    /// Checks its columns' types and its expressions.
    pub fn check_size(&self) -> Result<(), TooLarge> {
        self.schema.fields().iter().try_for_each(|field| check_type(field.data_type()))?;
        self.relation.exprs().into_iter().try_for_each(Expr::check_size)
    }

    fn size(&self) -> usize {
        self.schema.fields().len() + self.relation.exprs().into_iter().map(Expr::size).sum::<usize>()
    }
}

impl Graph {
    /// How many columns and expressions its nodes have in all.
    pub fn size(&self) -> usize {
        self.nodes.iter().map(Node::size).sum()
    }

    /// The query whose nodes have the most of those.
    pub fn largest_origin(&self) -> Option<&Arc<str>> {
        let mut sizes = BTreeMap::<_, usize>::new();
        self.nodes.iter().for_each(|node| *sizes.entry(&node.origin).or_default() += node.size());
        sizes.into_iter().max_by_key(|(_, size)| *size).map(|(origin, _)| origin)
    }
}

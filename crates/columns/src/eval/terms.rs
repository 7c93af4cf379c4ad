//! Finds the weighted sums among a graph's nodes, for [`crate::fast::linear`].

use datafusion_expr::Operator;

use super::{
    Dag, NodeId,
    dag::{Form, Step},
};
use crate::{fast::linear::Term, plain::Function};

impl Dag {
    /// The terms of `form`, in order, if it is a sum, a difference or a product of integers. A node that has other
    /// readers is not looked into, since its value is needed anyway.
    pub(super) fn terms(&self, form: &Form) -> Option<Vec<Term<NodeId>>> {
        let data_type = Some(&form.data_type).filter(|of| of.is_integer())?;
        let inner = |id: NodeId| {
            let node = &self.nodes[id];
            (!node.is_shared && node.form.data_type == *data_type).then_some(&node.form)
        };
        let term = |id: NodeId, is_subtracted| match inner(id).and_then(binary) {
            Some((Operator::Multiply, x, y)) => Term { is_subtracted, factors: (x, Some(y)) },
            _ => Term { is_subtracted, factors: (id, None) },
        };
        let mut link = binary(form)?;
        if let (Operator::Multiply, x, y) = link {
            return Some(vec![Term { is_subtracted: false, factors: (x, Some(y)) }]);
        }
        let mut terms = Vec::new();
        while let (operator @ (Operator::Plus | Operator::Minus), left, right) = link {
            terms.push(term(right, operator == Operator::Minus));
            match inner(left).and_then(binary) {
                Some(next @ (Operator::Plus | Operator::Minus, ..)) => link = next,
                _ => {
                    terms.push(term(left, false));
                    terms.reverse();
                    return Some(terms);
                }
            }
        }
        None
    }
}

fn binary(form: &Form) -> Option<(Operator, NodeId, NodeId)> {
    let Step::Apply(Function::Binary(operator)) = form.step else { return None };
    Some((operator, form.arguments[0], form.arguments[1]))
}

//! A node of the graph, with its operands and attributes.

use std::{cell::Cell, rc::Rc};

use super::{
    tensor::{Kind, Tensor},
    wire::Message,
};
use crate::{Result, builder::damaged, program::formulas::Formulas};

const MOST_ATTRIBUTES: usize = 64;
/// These change no result. Any other that an operator has not asked for might, and is refused.
const IGNORED: [&str; 5] = ["nodes_hitrates", "nodes_hitrates_as_tensor", "multi_class", "saturate", "round_mode"];

pub(super) struct Call<'a> {
    pub operator: &'a str,
    /// Optional ones may be left out.
    pub operands: Vec<Option<Rc<Tensor>>>,
    /// Each with whether it has been asked for.
    attributes: Vec<(&'a str, Message<'a>, Cell<bool>)>,
}

impl<'a> Call<'a> {
    /// From a `NodeProto`.
    pub fn new(node: Message<'a>, operands: Vec<Option<Rc<Tensor>>>) -> Result<Self> {
        let all = node.messages(5)?;
        if all.len() > MOST_ATTRIBUTES {
            return Err(damaged("a node has too many attributes"));
        }
        let attributes = all.into_iter().map(|it| Ok((it.text(1)?, it, Cell::new(false)))).collect::<Result<_>>()?;
        Ok(Self { operator: node.text(4)?, operands, attributes })
    }

    pub fn check_attributes(&self) -> Result<()> {
        let unknown = self.attributes.iter().find(|(name, _, is_read)| !is_read.get() && !IGNORED.contains(name));
        unknown.map_or(Ok(()), |(name, ..)| Err(format!("has the attribute `{name:.100}`, which Baton does not have")))
    }

    pub fn optional(&self, position: usize) -> Option<&Tensor> {
        self.operands.get(position)?.as_deref()
    }

    pub fn operand(&self, position: usize) -> Result<&Tensor> {
        self.optional(position).ok_or_else(|| damaged("an operand is missing"))
    }

    /// One that is no text, whose code would mean nothing.
    pub fn number(&self, position: usize) -> Result<&Tensor> {
        Some(self.operand(position)?).filter(|it| it.kind != Kind::Text).ok_or("takes a text for a number".into())
    }

    pub fn attribute(&self, name: &str) -> Option<Message<'a>> {
        let (_, attribute, is_read) = self.attributes.iter().find(|(own, ..)| *own == name)?;
        is_read.set(true);
        Some(*attribute)
    }

    pub fn integer(&self, name: &str, default: i64) -> Result<i64> {
        self.attribute(name).map_or(Ok(default), |it| it.integer(3))
    }

    pub fn float(&self, name: &str, default: f64) -> Result<f64> {
        self.attribute(name).map_or(Ok(default), |it| Ok(it.floats(2)?.pop().unwrap_or(0.0)))
    }

    pub fn text(&self, name: &str, default: &'a str) -> Result<&'a str> {
        self.attribute(name).map_or(Ok(default), |it| it.text(4))
    }

    /// This and the other lists are empty if they are not there.
    pub fn integers(&self, name: &str) -> Result<Vec<i64>> {
        self.attribute(name).unwrap_or_default().integers(8)
    }

    pub fn floats(&self, name: &str) -> Result<Vec<f64>> {
        self.attribute(name).unwrap_or_default().floats(7)
    }

    pub fn texts(&self, name: &str) -> Result<Vec<&'a str>> {
        self.attribute(name).unwrap_or_default().texts(9)
    }

    pub fn tensor(&self, name: &str, formulas: &mut Formulas) -> Result<Option<Tensor>> {
        self.attribute(name).map(|it| Tensor::read(it.message(5)?.unwrap_or_default(), formulas)).transpose()
    }

    /// Integers that were an attribute in early versions of the operator, and are an operand in later ones.
    pub fn indices(&self, name: &str, position: usize) -> Result<Vec<i64>> {
        let of = |operand: &Tensor| Ok(operand.constants()?.into_iter().map(|it| it as i64).collect());
        self.optional(position).map_or_else(|| self.integers(name), of)
    }
}

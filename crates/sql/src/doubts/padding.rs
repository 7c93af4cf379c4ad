//! [`Suspicion::Padded`] brings a column's [`Subtype`] into a run, and on to the next. In between, only its collation is in doubt.

use std::sync::Arc;

use baton_types::{Comparison, Doubt, Subtype, Suspicion};

/// What is followed through the graph of an input's doubt.
pub fn without_subtype(doubt: &Doubt) -> Option<Arc<Doubt>> {
    match doubt.suspicion {
        Suspicion::Padded => doubt.refused.map(|_| Doubt { suspicion: Suspicion::OwnOrder, ..doubt.clone() }.into()),
        _ => Some(doubt.clone().into()),
    }
}

/// Adds to the doubt of an output's column that it is a `char`, if it is.
pub fn add_subtype(doubt: &mut Option<Arc<Doubt>>, subtype: Subtype) {
    let is_of_collation = |it: &Doubt| (it.suspicion, it.refused) == (Suspicion::OwnOrder, Some(Comparison::Order));
    if let Subtype::Char(width) = subtype
        && doubt.as_deref().is_none_or(is_of_collation)
    {
        let (file, refused) = (Subtype::name_of_char(width), doubt.as_ref().and_then(|it| it.refused));
        *doubt =
            Some(Doubt { column: String::new(), file, suspicion: Suspicion::Padded, refused, quoted: None }.into());
    }
}

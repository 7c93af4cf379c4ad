//! Pairs the fields of two structs that have other names.
//!
//! Coercion pairs them by place, but the cast that it adds goes by name. That would fail, or drop a field. So the value
//! first gets the names of the other side.

use arrow::datatypes::{DataType, FieldRef, Fields};
use baton_plan::{Expr, ExprKind};

/// When a cast pairs the fields of two structs by name. Otherwise it goes by place.
#[derive(Clone, Copy)]
pub enum ByName {
    /// Where values meet, as in a comparison, a `CASE` or a `UNION`.
    IfAllMatch,
    /// In a `CAST` that the query has written.
    IfOneMatches,
}

/// The same value, in which each field is called as the one that it is paired with in `to`.
pub fn renamed(value: Expr, to: &DataType, by_name: ByName) -> Expr {
    let data_type = with_names_of(&value.data_type, to, by_name);
    // `TRY_CAST` is Arrow's, which goes by place unless it finds all names. No field changes its type here.
    if data_type == value.data_type { value } else { Expr { kind: ExprKind::TryCast(Box::new(value)), data_type } }
}

/// The type of what [`renamed`] gives.
pub fn with_names_of(from: &DataType, to: &DataType, by_name: ByName) -> DataType {
    use DataType::*;
    let child = |from: &FieldRef, to: &FieldRef| {
        from.as_ref().clone().with_data_type(with_names_of(from.data_type(), to.data_type(), by_name))
    };
    match (from, to) {
        (List(from), List(to)) => List(child(from, to).into()),
        (Map(entries, is_sorted), Map(to, _))
            if let (Struct(from), Struct(to)) = (entries.data_type(), to.data_type()) =>
        {
            let pair = from.iter().zip(to).map(|(from, to)| child(from, to)).collect();
            Map(entries.as_ref().clone().with_data_type(Struct(pair)).into(), *is_sorted)
        }
        (Struct(from), Struct(to)) if goes_by_place(from, to, by_name) => {
            Struct(from.iter().zip(to).map(|(from, to)| child(from, to).with_name(to.name())).collect())
        }
        (Struct(from), Struct(to)) => {
            let field = |it: &FieldRef| to.find(it.name()).map_or_else(|| it.clone(), |(_, to)| child(it, to).into());
            Struct(from.iter().map(field).collect())
        }
        _ => from.clone(),
    }
}

/// The type `from`, in which each struct that has the same names in `to` has them in that order.
pub fn in_order_of(from: &DataType, to: &DataType) -> DataType {
    use DataType::*;
    let child = |from: &FieldRef, to: &FieldRef| {
        from.as_ref().clone().with_data_type(in_order_of(from.data_type(), to.data_type()))
    };
    match (from, to) {
        (List(from), List(to)) => List(child(from, to).into()),
        (Struct(own), Struct(to)) if own.len() == to.len() => {
            let fields: Option<Fields> = to.iter().map(|it| Some(child(own.find(it.name())?.1, it))).collect();
            fields.map_or_else(|| from.clone(), Struct)
        }
        _ => from.clone(),
    }
}

/// A name that both types have, and that would get the value or the type of another field. A row's names are hidden.
pub fn misplaced_name(from: &DataType, to: &DataType, by_name: ByName) -> Option<String> {
    use DataType::*;
    let inside = |from: &FieldRef, to: &FieldRef| misplaced_name(from.data_type(), to.data_type(), by_name);
    let is_row = |fields: &Fields| fields.iter().enumerate().all(|(place, it)| *it.name() == format!("c{place}"));
    match (from, to) {
        (List(from), List(to)) | (Map(from, _), Map(to, _)) => inside(from, to),
        (Struct(from), Struct(to)) if goes_by_place(from, to, by_name) => {
            from.iter().zip(to).find_map(|(own, other)| {
                let is_alike = |it: &FieldRef| it.name().eq_ignore_ascii_case(own.name());
                let is_misplaced = !is_alike(other) && to.iter().any(is_alike);
                if is_misplaced && !is_row(from) && !is_row(to) { Some(own.name().clone()) } else { inside(own, other) }
            })
        }
        (Struct(fields), Struct(wanted)) => fields.iter().find_map(|own| {
            let other = wanted.find(own.name())?.1;
            // Coercion has then taken the two for one type, and the cast would cut this field to fit.
            let is_cut = from.equals_datatype(to) && !own.data_type().equals_datatype(other.data_type());
            if is_cut && matches!(by_name, ByName::IfAllMatch) { Some(own.name().clone()) } else { inside(own, other) }
        }),
        _ => None,
    }
}

fn goes_by_place(from: &Fields, to: &Fields, by_name: ByName) -> bool {
    let found = to.iter().filter(|field| from.find(field.name()).is_some()).count();
    from.len() == to.len()
        && match by_name {
            ByName::IfAllMatch => found < to.len(),
            ByName::IfOneMatches => found == 0,
        }
}

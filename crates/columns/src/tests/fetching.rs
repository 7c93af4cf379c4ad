//! The kernels that fetch rows agree with indexing, at each level, in each width, and beside each limit.

use arrow::buffer::BooleanBuffer;

use super::random::Random;
use crate::{
    Int, Ints, Selection,
    column::gather,
    simd::{Width, at_each_level, with_width},
};

const WIDTHS: [Width; 4] = [Width::I8, Width::I16, Width::I32, Width::I64];

/// Each byte of a value differs from its neighbours'.
fn table(width: Width, rows: usize) -> Ints {
    let values = (1..=rows as i64).map(|row| row.wrapping_mul(0x1f3d_5b79_97b5_d3f1));
    with_width!(width, |T| Ints::new(Vec::from_iter(values.map(T::wrap))))
}

fn bitmap(random: &mut Random, rows: usize, one_in: usize) -> BooleanBuffer {
    let offset = random.pick(&[0, 3, 8, 77]);
    BooleanBuffer::from_iter((0..offset + rows + 5).map(|_| random.below(one_in) == 0)).slice(offset, rows)
}

#[test]
fn a_position_gives_its_row_and_one_outside_gives_some_row() {
    let mut random = Random::new(1);
    at_each_level(|| {
        for size in [1, 2, 16, 17, 32, 33, 48, 49, 64, 65, 127, 128, 129, 1000] {
            for (position_width, rows) in WIDTHS.into_iter().flat_map(|width| [(width, 63), (width, 331)]) {
                let at = (0..rows).map(|row| match row % 50 {
                    9 => random.pick(&[-1, -128, i64::MAX, size as i64]),
                    _ => random.below(size) as i64,
                });
                let at = with_width!(position_width, |T| Ints::new(Vec::from_iter(at.map(T::wrap))));
                let within = |row| usize::try_from(at.get(row)).ok().filter(|&position| position < size);
                for values in WIDTHS.map(|width| table(width, size)) {
                    let (found, values) = (gather::ints(&values, &at), values.to_buffer::<i64>());
                    assert_eq!(found.len(), rows);
                    for row in 0..rows {
                        let allowed = within(row).map_or(&values[..], |position| &values[position..=position]);
                        assert!(allowed.contains(&found.get(row)), "position {} of {size}", at.get(row));
                    }
                }
                let bits = bitmap(&mut random, size, 2);
                let found = gather::bits(&bits, &at);
                assert!((0..rows).all(|row| within(row).is_none_or(|at| found.value(row) == bits.value(at))));
            }
        }
    });
}

#[test]
fn so_it_is_in_a_table_that_no_cache_holds() {
    let (mut random, size) = (Random::new(3), 2_200_000);
    for values in WIDTHS.map(|width| table(width, size)) {
        for (rows, strays) in [1, 127, 128, 129, 1000].into_iter().flat_map(|rows| [(rows, false), (rows, true)]) {
            let at = Ints::new(Vec::from_iter((0..rows).map(|row| match row % 50 {
                9 if strays => random.pick(&[-1, i64::MIN, i64::MAX, size as i64]),
                10 | 11 => (row as i64 % 2) * (size as i64 - 1),
                _ => random.below(size) as i64,
            })));
            let found = gather::ints(&values, &at);
            assert_eq!(found.len(), rows);
            for row in (0..rows).filter(|&row| (0..size as i64).contains(&at.get(row))) {
                assert_eq!(found.get(row), values.get(at.get(row) as usize));
            }
        }
    }
}

#[test]
fn a_mask_keeps_its_rows() {
    let mut random = Random::new(2);
    at_each_level(|| {
        for rows in [1, 63, 64, 65, 128, 700] {
            for one_in in [1, 2, 4, 9, 60] {
                let mask = bitmap(&mut random, rows, one_in);
                let kept = Selection::from_mask(&mask);
                for values in WIDTHS.map(|width| table(width, rows)) {
                    let want = Vec::from_iter(mask.set_indices().map(|row| values.get(row)));
                    assert_eq!(gather::selected_ints(&values, &kept).to_buffer::<i64>(), want);
                }
                let bits = bitmap(&mut random, rows, 2);
                assert!(gather::selected_bits(&bits, &kept).iter().eq(mask.set_indices().map(|row| bits.value(row))));
            }
        }
    });
}

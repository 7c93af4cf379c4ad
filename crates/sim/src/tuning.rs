//! Small sizes, so that these tiny workflows take the paths of large ones.

use std::time::Duration;

use baton_node::Tuning;
use baton_protocol::admission::Policy;

use crate::world::Chance;

pub fn tuning(chance: &Chance) -> Tuning {
    let usual = Tuning::default();
    let strategy = chance.pick(&["cheapest".into(), "shuffle".into(), chance.bits().to_string()]);
    let tuning = Tuning {
        strategy: strategy.parse().expect("each is a strategy"),
        credit_bytes: chance.pick(&[0, usual.credit_bytes]),
        min_window_bytes: chance.pick(&[64, 1024]),
        rows_per_worker: chance.pick(&[40, usual.rows_per_worker]),
        rows_per_shard: chance.pick(&[10, usual.rows_per_shard]),
        min_split_bytes: chance.pick(&[16, 16, 1200, usual.min_split_bytes]),
        inline_carried_bytes: chance.pick(&[0, 1500, usual.inline_carried_bytes]),
        file_bytes: chance.pick(&[1500, 200_000, usual.file_bytes]),
        grid_from_workers: chance.pick(&[0, usual.grid_from_workers]),
        admission: Policy {
            small_bytes: chance.pick(&[0, usual.admission.small_bytes]),
            large_runs: chance.pick(&[Some(1), usual.admission.large_runs]),
            turn: chance.pick(&[Duration::from_secs(1), usual.admission.turn]),
        },
        quiet_bytes: chance.pick(&[0, 20, 200, usual.quiet_bytes]),
        ..usual
    };
    // Half of all seeds cut their shuffles into waves.
    let wave_bytes = (tuning.min_window_bytes == 64).then_some(1);
    // It follows from another size, since one more draw would give every seed other faults.
    let sink_bytes_per_worker = match tuning.file_bytes {
        ..=1500 => 200,
        bytes if bytes < usual.file_bytes => 1500,
        _ => usual.sink_bytes_per_worker,
    };
    let handed_bytes = if tuning.credit_bytes == 0 { 0 } else { usual.handed_bytes };
    Tuning { wave_bytes, handed_bytes, sink_bytes_per_worker, ..tuning }
}

pub fn with_many_shards(chance: &Chance, tuning: Tuning) -> Tuning {
    let (rows_per_spreading_shard, pace_time) = (chance.pick(&[1, 4]), Duration::from_millis(20));
    Tuning { rows_per_spreading_shard, rows_per_piece: chance.pick(&[1, 1000]), pace_time, ..tuning }
}

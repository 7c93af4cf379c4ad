//! A run's plan with its figures: first every stage, then the steps by their cost, where the eye comes to rest.

use baton_protocol::explanation::{Explanation, Iteration, Part, Share, Stage, When};
use indicatif::{HumanBytes, HumanCount};

use super::{Lines, count, status_line};

pub fn explanation(explanation: &Explanation) -> Lines {
    let Explanation { status, first_version, epochs, versions, absent, replans, .. } = explanation;
    let mut lines = vec![format!("{} ({}): {}", status.id, status.name, status_line(status))];
    lines.extend(
        replans.iter().map(|replan| format!("Planned again after version {}: {}.", replan.after, replan.reason)),
    );
    if let Some(all @ 2..) = status.epoch {
        lines.push(format!(
            "These figures cover {epochs} of its {all} epochs, from version {first_version} on. What was done again counts \
             again, and the work of workers that have left is missing."
        ));
    }
    if !absent.is_empty() {
        lines.push(format!("They lack those of {}, which did not answer or was restarted.", absent.join(", ")));
    }
    let in_loop = format!("In the loop, over {}", count(*versions, "iteration"));
    let parts =
        [(When::Once, "Once, before the loop", &explanation.once), (When::InLoop, &in_loop, &explanation.in_loop)];
    for (when, title, _) in parts {
        lines.extend([String::new(), title.to_owned(), row("ROWS", "BYTES", "NETWORK", "BUSY", "")]);
        for stage in explanation.stages.iter().filter(|stage| stage.when == when) {
            lines.push(String::new());
            describe_stage(explanation, stage, &mut lines);
        }
    }
    for (_, title, part) in parts {
        lines.push(String::new());
        describe_part(title, part, &mut lines);
    }
    lines.extend(describe_pace(&explanation.iterations));
    lines.into_iter().collect()
}

fn describe_pace(iterations: &[Iteration]) -> Option<String> {
    let [first, .., last] = iterations else { return None };
    let mean = |of: fn(&Share) -> f64, place: fn(usize) -> usize| {
        let pick = |iteration: &Iteration| {
            let mut times = Vec::from_iter(iteration.workers.iter().map(of));
            times.sort_by(f64::total_cmp);
            times[place(times.len())]
        };
        time(iterations.iter().map(pick).sum::<f64>() / iterations.len() as f64)
    };
    Some(format!(
        "  The last {} iterations took {} each. Each kept its busiest worker's threads busy for {}, and the median's for {}; \
         its last `Open` was {} late.",
        iterations.len(),
        time((last.opened_s - first.opened_s) / (last.version - first.version) as f64),
        mean(|share| share.busy_s, |workers| workers - 1),
        mean(|share| share.busy_s, |workers| workers / 2),
        mean(|share| share.late_s, |workers| workers - 1),
    ))
}

fn describe_stage(explanation: &Explanation, stage: &Stage, lines: &mut Vec<String>) {
    let Some((slowest, slowest_s)) = &stage.slowest else {
        let why = if stage.when == When::Once { "not needed, or prepared earlier" } else { "not begun" };
        return lines.push(row("", "", "", "", &format!("{}: {why}", stage.title)));
    };
    lines.push(row(&rows(stage.rows), &bytes(stage.bytes), "", &time(stage.reading_s), &stage.title));
    for (origin, amount) in stage.scanned.by_origin().into_iter().filter(|(_, amount)| amount.columns > 0) {
        let text = format!(
            "  from {origin}: {} of splits, with {} values",
            count(amount.columns, "column"),
            rows(amount.values)
        );
        lines.push(row("", &bytes(amount.bytes), "", "", &text));
    }
    for operator in &stage.operators {
        let edge = operator.edge.map(|edge| &explanation.edges[edge]);
        let (sent, network) = edge.map(|edge| (bytes(edge.bytes), bytes(edge.network_bytes))).unwrap_or_default();
        let network = if operator.fetch_bytes > 0 { bytes(operator.fetch_bytes) } else { network };
        let blocked = edge.filter(|edge| edge.blocked_s > 0.0).map(|edge| time(edge.blocked_s));
        let blocked =
            blocked.map(|blocked| format!("  (backpressure: lanes waited {blocked} for credit)")).unwrap_or_default();
        let doubt =
            (operator.rows_in_doubt > 0).then(|| format!("  (kept {} rows in doubt)", rows(operator.rows_in_doubt)));
        let compiled = match 100 * u128::from(operator.rows_in_program) / u128::from(operator.rows_in.max(1)) {
            0 => String::new(),
            95.. => "  (compiled)".to_owned(),
            percent => format!("  (compiled for {percent}% of its rows)"),
        };
        let line = format!("  {}{compiled}{blocked}{}", operator.line, doubt.unwrap_or_default());
        lines.push(row(&rows(operator.rows_out), &sent, &network, &time(operator.busy_s), &line));
    }
    describe_skipping(stage, lines);
    let done = match &stage.progress {
        Some(progress) if progress.oldest <= progress.newest && stage.when == When::Once => "not done yet".to_owned(),
        _ => format!("done {} after its version opened", time(stage.done_after_s)),
    };
    let operators_s: f64 = stage.operators.iter().map(|operator| operator.busy_s).sum();
    let setting_up = time((stage.busy_s - stage.reading_s - stage.settling_s - operators_s).max(0.0));
    let summary =
        format!("  = in all, with {setting_up} of setting up; slowest {slowest}, with {}; {done}", time(*slowest_s));
    lines.push(row("", "", "", &time(stage.busy_s), &summary));
}

fn describe_skipping(stage: &Stage, lines: &mut Vec<String>) {
    lines.extend(stage.skipping.iter().map(|line| row("", "", "", "", &format!("  {line}"))));
    let skipped = stage.operators.first().map_or(0, |first| first.rows_in.saturating_sub(stage.rows));
    if stage.settling_s > 0.0 {
        lines.push(row(&rows(skipped), "", "", &time(stage.settling_s), "  = settled rows, which were skipped"));
    } else if stage.skipping.len() > 1 {
        let why = "  None was skipped: the rows are few or on disk, or too many of them change as the state moves.";
        lines.push(row("", "", "", "", why));
    }
}

fn describe_part(title: &str, part: &Part, lines: &mut Vec<String>) {
    let busy_s: f64 = part.workers.iter().map(|worker| worker.busy_s).sum();
    let network_bytes: u64 = part.workers.iter().map(|worker| worker.network_bytes).sum();
    lines.push(format!(
        "{title}: took {}; threads were busy for {}; {} crossed the network",
        time(part.elapsed_s),
        time(busy_s),
        HumanBytes(network_bytes)
    ));
    lines.push(row("ROWS", "BYTES", "NETWORK", "BUSY", "SHARE  STEP"));
    for step in &part.steps {
        let name = format!("{:>4.0}%  {}", 100.0 * step.busy_s / busy_s.max(f64::MIN_POSITIVE), step.name);
        let rows = if step.rows == 0 { String::new() } else { rows(step.rows) };
        lines.push(row(&rows, &bytes(step.bytes), &bytes(step.network_bytes), &time(step.busy_s), &name));
    }
    if let [slowest, .., fastest] = &part.workers[..] {
        lines.push(format!(
            "  The slowest worker was {}, busy for {}; the median of {} was {}, and the least {}.",
            slowest.worker,
            time(slowest.busy_s),
            part.workers.len(),
            time(part.workers[part.workers.len() / 2].busy_s),
            time(fastest.busy_s)
        ));
    }
    let sorted = Vec::from_iter(part.workers.iter().map(|worker| worker.sorted_rows).filter(|&rows| rows > 0));
    if let Some(&most) = sorted.iter().max() {
        let (sorters, most, all) = (count(sorted.len() as u64, "worker"), rows(most), rows(sorted.iter().sum()));
        lines.push(format!("  The sinks were sorted by {sorters}; the busiest of them had {most} of the {all} rows."));
    }
}

fn row(rows: &str, bytes: &str, network: &str, busy: &str, text: &str) -> String {
    format!("{rows:>17} {bytes:>11} {network:>11} {busy:>9}  {text}").trim_end().to_owned()
}

fn rows(rows: u64) -> String {
    HumanCount(rows).to_string()
}

fn bytes(bytes: u64) -> String {
    if bytes == 0 { String::new() } else { HumanBytes(bytes).to_string() }
}

fn time(seconds: f64) -> String {
    if seconds < 1.0 { format!("{:.1} ms", seconds * 1e3) } else { format!("{seconds:.2} s") }
}

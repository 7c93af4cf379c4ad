//! What the model leaves out: it has one cluster's identity, and chooses `f` itself.

use baton_mirror::{ClusterId, Control, Mirror, Obstacle, Rejection, Report, Reports, Roster, Source};

/// A cluster of two workers that have caught up.
fn cluster(id: ClusterId, workers: [u8; 2]) -> (Control<u8>, [(u8, Mirror<u8>); 2]) {
    let (mut control, roster) = (Control::default(), Roster::new(workers.map(|name| (name, name)), None).unwrap());
    let mut mirrors = workers.map(|name| (name, Mirror::start(Report::default())));
    control.close(id, &Reports::new());
    control.found(id, roster.clone());
    look(&control, &mut mirrors);
    let batch = control.cut(roster).unwrap();
    mirrors.iter_mut().for_each(|(_, mirror)| mirror.handle_batch(&batch).unwrap());
    assert!(control.confirm(&look(&control, &mut mirrors)));
    look(&control, &mut mirrors);
    (control, mirrors)
}

fn look(control: &Control<u8>, mirrors: &mut [(u8, Mirror<u8>)]) -> Reports<u8> {
    let report = |(name, mirror): &mut (u8, Mirror<u8>)| {
        let _ = mirror.handle_control(control);
        (*name, mirror.report().clone())
    };
    mirrors.iter_mut().map(report).collect()
}

#[test]
fn a_worker_of_another_cluster_is_neither_changed_nor_believed() {
    let ((mut control, mut own), (_, mut strangers)) = (cluster(1, [0, 1]), cluster(2, [2, 3]));
    let (stranger, before) = (&mut strangers[0].1, control.base.clone().unwrap());
    let disk = stranger.report().clone();
    control.close(0, &Reports::new());
    assert_eq!(stranger.handle_control(&control), Err(Rejection::OtherCluster));
    assert_eq!(stranger.handle_batch(&before), Err(Rejection::OtherCluster));
    assert_eq!((stranger.report(), stranger.tag()), (&disk, None));

    let mut reports = look(&control, &mut strangers);
    assert_eq!(control.open(&reports, 2), Err(Obstacle::TooFewFounders));
    reports.extend(look(&control, &mut own[..1]));
    assert_eq!(control.open(&reports, 2), Err(Obstacle::Unheard([1].into())));
    reports.extend(look(&control, &mut own));
    assert_eq!(control.open(&reports, 2), Ok(Source::Catalog));
}

#[test]
fn an_empty_catalog_does_not_choose_between_two_clusters() {
    let (mut control, mut mirrors) = (Control::default(), [cluster(1, [0, 1]).1, cluster(2, [2, 3]).1].concat());
    control.close(0, &look(&control, &mut mirrors));
    assert_eq!(control.open(&look(&control, &mut mirrors), 2), Err(Obstacle::SeveralClusters));
}

#[test]
fn spares_are_one_in_twenty_and_leave_enough_to_confirm() {
    let spares = |machines: u16, wish| Roster::new((0..machines).zip(0..), wish).map(|roster| roster.spares());
    assert_eq!([2, 3, 4, 39, 40, 1000].map(|machines| spares(machines, None).unwrap()), [0, 0, 1, 1, 2, 50]);
    assert_eq!((spares(1, None), spares(5, Some(3)), spares(50, Some(0))), (None, Some(1), Some(0)));
    assert_eq!(Roster::new([(0, 0), (0, 1)], None), None);
}

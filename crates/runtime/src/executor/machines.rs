//! Which workers of an epoch share a machine, for the edges that go by that.

use std::collections::BTreeMap;

use baton_protocol::Rank;

pub(super) struct Machines {
    /// The workers of each, in order.
    workers: Vec<Vec<Rank>>,
    /// By rank: its machine, and its position when the workers are listed machine by machine.
    places: Vec<(usize, usize)>,
}

impl Machines {
    /// From the label of each worker's machine, by rank.
    pub fn new<'a>(labels: impl IntoIterator<Item = &'a str>) -> Self {
        let mut by_label = BTreeMap::<_, Vec<Rank>>::new();
        labels.into_iter().enumerate().for_each(|(rank, label)| by_label.entry(label).or_default().push(rank));
        let workers = Vec::from_iter(by_label.into_values());
        let listed = workers.iter().enumerate().flat_map(|(machine, ranks)| ranks.iter().map(move |&it| (it, machine)));
        let places =
            BTreeMap::from_iter(listed.enumerate().map(|(position, (rank, machine))| (rank, (machine, position))));
        Self { workers, places: places.into_values().collect() }
    }

    /// The workers on the machine of this one, which is among them.
    pub fn neighbours(&self, rank: Rank) -> &[Rank] {
        &self.workers[self.places[rank].0]
    }

    pub fn are_neighbours(&self, one: Rank, other: Rank) -> bool {
        self.places[one].0 == self.places[other].0
    }

    /// Whether `to` takes the rows of `from` for its machine. Each machine has one such worker, and all of its workers
    /// have about as many to serve. On its own machine a worker serves itself.
    pub fn serves(&self, to: Rank, from: Rank) -> bool {
        let count = self.neighbours(to).len();
        self.places[to].1 % count == self.places[from].1 % count
    }

    /// All workers, machine by machine.
    pub fn listed(&self) -> Vec<Rank> {
        self.workers.concat()
    }

    pub fn most_neighbours(&self) -> usize {
        self.workers.iter().map(Vec::len).max().unwrap_or(1)
    }

    /// The most workers that one [serves](Self::serves).
    pub fn most_served(&self) -> usize {
        self.places.len().div_ceil(self.workers.iter().map(Vec::len).min().unwrap_or(1))
    }
}

#[test]
fn each_worker_is_served_once_on_each_machine_whatever_their_sizes() {
    let labels = ["b", "a", "c", "b", "b", "a", "b", "d", "b", "a"];
    let machines = Machines::new(labels);
    for rank in 0..labels.len() {
        let servers = (0..labels.len()).filter(|&to| machines.serves(to, rank));
        let mut served_on = Vec::from_iter(servers.map(|to| labels[to]));
        served_on.sort_unstable();
        assert_eq!(served_on, ["a", "b", "c", "d"]);
        assert!(machines.serves(rank, rank) && machines.neighbours(rank).contains(&rank));
        assert!((0..labels.len()).filter(|&from| machines.serves(rank, from)).count() <= machines.most_served());
    }
}

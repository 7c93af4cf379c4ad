//! The loads. All times are in ticks of 10 ms.

/// A kind of run. In each iteration all its workers compute, and then all wait for the markers.
#[derive(Clone, Copy)]
pub struct Shape {
    /// Small, medium or giant.
    pub size: usize,
    pub workers: usize,
    pub iterations: u32,
    pub computing: u32,
    pub waiting: u32,
}

impl Shape {
    pub fn time_alone(self) -> f32 {
        self.iterations as f32 * (self.computing + self.waiting) as f32
    }

    pub fn work(self) -> f32 {
        self.iterations as f32 * self.computing as f32 * self.workers as f32
    }
}

const fn shape(size: usize, workers: usize, iterations: u32, computing: u32, waiting: u32) -> Shape {
    Shape { size, workers, iterations, computing, waiting }
}

/// 200 million claims, of which every row matters.
pub const MEDIUM: Shape = shape(1, 110, 20, 8, 2);

pub struct Scene {
    pub name: &'static str,
    pub workers: usize,
    /// Each shape, with its part of the runs.
    pub mix: &'static [(f32, Shape)],
    /// The mean time from the end of an analyst's run to their next.
    pub thinking: f32,
    /// Estimates are up to so many times too high or too low, and are corrected only by doubling.
    pub error: f32,
    /// One more analyst submits so many medium runs at once.
    pub flood: usize,
    /// So many more have a medium run that never ends or rests.
    pub streams: usize,
    pub seeds: u64,
}

const DAY: Scene = Scene {
    name: "day",
    workers: 400,
    mix: &[
        (0.425, shape(0, 14, 10, 2, 5)),
        (0.425, shape(0, 14, 10, 3, 1)),
        (0.07, shape(1, 110, 20, 4, 9)),
        (0.07, MEDIUM),
        (0.005, shape(2, 400, 20, 25, 60)),
        (0.005, shape(2, 400, 30, 45, 12)),
    ],
    thinking: 3000.0,
    error: 1.0,
    flood: 0,
    streams: 0,
    seeds: 5,
};

pub const SCENES: [Scene; 5] = [
    DAY,
    Scene { name: "misjudged", error: 10.0, ..DAY },
    Scene { name: "flood", flood: 200, seeds: 2, ..DAY },
    Scene { name: "streams", streams: 2, ..DAY },
    Scene {
        name: "ten-workers",
        workers: 10,
        mix: &[(0.85, shape(0, 2, 2, 2, 1)), (0.128, shape(1, 10, 6, 8, 2)), (0.022, shape(2, 10, 105, 8, 2))],
        thinking: 4200.0,
        ..DAY
    },
];

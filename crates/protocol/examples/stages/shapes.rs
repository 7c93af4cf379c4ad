//! The kinds of run, after what 50 machines measured. All times are in milliseconds.

/// In each stage all its workers compute, and then all wait for a message.
pub struct Shape {
    /// Small, medium or giant.
    pub size: usize,
    pub workers: usize,
    pub iterations: u32,
    /// What each stage takes a worker. Only the first depends on the width.
    pub stages: &'static [f32],
    pub message: u32,
    /// What it takes a worker to read its rows.
    pub reading: f32,
}

const fn small(iterations: u32, stages: &'static [f32]) -> Shape {
    Shape { size: 0, workers: 8, iterations, stages, message: 1, reading: 400.0 }
}

const fn medium(iterations: u32, stages: &'static [f32]) -> Shape {
    Shape { size: 1, workers: 110, iterations, stages, message: 3, reading: 1200.0 }
}

pub static SMALL: [Shape; 3] = [small(80, &[4.0, 0.5, 0.5]), small(100, &[1.0; 4]), small(20, &[25.0, 3.0])];
pub static MEDIUM: [Shape; 3] = [medium(80, &[11.0, 1.0, 1.0]), medium(100, &[2.0; 4]), medium(20, &[70.0, 10.0])];

pub static CALIBRATE: Shape =
    Shape { size: 2, workers: 400, iterations: u32::MAX, stages: &[4.0; 4], message: 5, reading: 0.0 };
pub static LOGISTIC: Shape = Shape { stages: &[150.0, 1.0, 1.0], ..CALIBRATE };

//! Each feature's Shapley value in a row's sum, as TreeSHAP defines it. See journal/reasons-of-a-model.md.
//!
//! Let each feature be known with the chance `t`. A row follows a split on a known feature, and is divided as the training
//! rows were by any other. So a leaf is reached with a product of one factor for each feature on its path:
//! `share * (1 - t) + t` if the row agrees with all of that feature's edges, and `share * (1 - t)` if not.
//! A feature's Shapley value is the integral over `t` of what knowing it changes, and a few points give that exactly.
//!
//! One walk of a tree takes the products down and their sums over the leaves back up, for a strip of rows side by side.
//! No branch depends on a row, and each row has the same operations in the same order on any processor.

use baton_columns::simd::vectorised;

use crate::{
    Forest, Link,
    paths::{Edge, Paths, Step, Walk, Way},
    predict::{ALL, BLOCK, Rows},
    quadrature::Point,
};

/// Enough rows to hide the latency of an addition, and few enough to keep their masks in registers.
const STRIP: usize = 32;
/// A walk takes at most so many points, which bounds its memory.
const POINTS_OF_A_WALK: usize = 8;
const CONTRIBUTIONS_OF_A_PART: usize = 1 << 21;

/// A number for each row of a strip.
#[derive(Clone, Copy)]
#[repr(align(64))]
struct Strip([f64; STRIP]);

const ZEROS: Strip = Strip([0.0; STRIP]);

impl Forest {
    /// Whether its file said how the training rows were divided, as [`Self::contributions`] needs.
    pub fn has_covers(&self) -> bool {
        !self.is_onnx()
            && self.covers.len() == self.nodes.len()
            && self.covers.iter().all(|cover| (0.0..f64::INFINITY).contains(cover))
    }

    /// How many [`Self::contributions`] a row has: for each output, one for each feature and then the bias.
    pub fn contributions_per_row(&self) -> usize {
        self.outputs() * (self.features.len() + 1)
    }

    /// How many rows to ask for at once. More take no less time each.
    pub fn rows_of_a_part(&self) -> usize {
        (CONTRIBUTIONS_OF_A_PART / self.contributions_per_row()).clamp(1, BLOCK)
    }

    /// Whether one output is a row's verdict: the only one, or the likeliest class.
    pub fn has_verdict(&self) -> bool {
        self.outputs() == 1 || matches!(self.link, Link::Softmax) || !self.library.is_xgboost()
    }

    /// Those of each row in turn, before the link. The `columns` are as for [`Self::predict`].
    pub fn contributions(&self, columns: &[&[f64]]) -> Vec<f64> {
        let (by_output, rules) = self.paths.get_or_init(|| Paths::of(self));
        let (features, width) = (self.features.len(), self.contributions_per_row());
        let mut all = vec![0.0; columns[0].len() * width];
        let mut room = Room { is_f32: self.library.is_xgboost(), gains: vec![ZEROS; features], ..Room::default() };
        self.each_block(columns, |rows, lefts| {
            let block = &mut all[rows.start * width..rows.end * width];
            for (output, Paths { trees, bias }) in by_output.iter().enumerate() {
                let mut sums = vec![ZEROS; rows.len().div_ceil(STRIP) * features];
                for tree in trees {
                    room.add_tree(tree, rules.get(tree.features), lefts, &mut sums);
                }
                for (row, values) in block.chunks_exact_mut(width).enumerate() {
                    let own = sums[row / STRIP * features..][..features].iter().map(|strip| strip.0[row % STRIP]);
                    values[output * (features + 1)..].iter_mut().zip(own.chain([*bias])).for_each(|(to, it)| *to = it);
                }
            }
        });
        all
    }

    /// Each row's `count` greatest contributions to its [verdict](Self::has_verdict), greatest first, with the positions
    /// of their features. Of equal ones the earlier feature is first.
    pub fn top_reasons(&self, columns: &[&[f64]], count: usize) -> Vec<(usize, f64)> {
        let (features, count) = (self.features.len(), count.min(self.features.len()));
        let chances = if self.outputs() > 1 { self.predict(columns) } else { Vec::new() };
        let (mut chances, mut reasons, mut all) = (chances.chunks_exact(self.outputs()), Vec::new(), Vec::new());
        let order = |a: &(usize, f64), b: &(usize, f64)| b.1.total_cmp(&a.1).then(a.0.cmp(&b.0));
        for row in self.contributions(columns).chunks_exact(self.contributions_per_row()) {
            let likeliest = chances.next().and_then(|row| row.iter().copied().enumerate().min_by(order));
            reasons.clear();
            reasons
                .extend(row[likeliest.map_or(0, |it| it.0) * (features + 1)..][..features].iter().copied().enumerate());
            if count < features {
                reasons.select_nth_unstable_by(count, order);
            }
            reasons[..count].sort_unstable_by(order);
            all.extend(&reasons[..count]);
        }
        all
    }
}

/// What an edge does at one point, to the rows that agree with the earlier edges of its feature.
#[derive(Clone, Copy)]
struct Factors {
    /// What the product is multiplied by, for a row that leaves the path here and for one that agrees.
    down: [f64; 2],
    /// The weight of the leaves' sum in the feature's contribution, less what the earlier edge will give it.
    up: [f64; 2],
}

impl Factors {
    #[inline(always)]
    fn new(edge: &Edge, earlier: &Edge, Point { at, weight }: Point) -> Self {
        let (unknown, earlier_unknown) = (edge.joint_share * (1.0 - at), earlier.joint_share * (1.0 - at));
        let inverse = 1.0 / (earlier_unknown + at);
        let earlier_gain = (1.0 - earlier.joint_share) * inverse;
        let gains = [-1.0 / (1.0 - at), (1.0 - edge.joint_share) / (unknown + at)];
        Self {
            down: [unknown, unknown + at].map(|factor| factor * inverse * edge.value),
            up: gains.map(|gain| weight * (gain - earlier_gain)),
        }
    }
}

/// Memory to work in.
#[derive(Default)]
struct Room {
    /// XGBoost rounds to 32 bits after each tree. Over hundreds of trees that adds up to more than a millionth.
    is_f32: bool,
    /// For each feature, what one walk gives it.
    gains: Vec<Strip>,
    /// For each edge, the rows that agree with it and with all earlier ones of its feature.
    agreeing: Vec<Rows>,
    /// For each edge and point.
    factors: Vec<Factors>,
    /// For each level and point: the product down to there, and the sum of the leaves below that have been visited.
    levels: Vec<[Strip; 2]>,
}

impl Room {
    /// `sums` has each feature's for the first strip, then for the second, and so on.
    fn add_tree(&mut self, tree: &Walk, points: &[Point], lefts: &[Rows], sums: &mut [Strip]) {
        self.agreeing.clear();
        self.agreeing.push(ALL);
        for edge in &tree.edges[1..] {
            let (earlier, left) = (self.agreeing[edge.earlier as usize], lefts[edge.split as usize]);
            let flip = if edge.is_left { 0 } else { u64::MAX };
            self.agreeing.push(std::array::from_fn(|word| earlier[word] & (left[word] ^ flip)));
        }
        for points in points.chunks(POINTS_OF_A_WALK) {
            self.factors.clear();
            for edge in &tree.edges {
                let earlier = &tree.edges[edge.earlier as usize];
                self.factors.extend(points.iter().map(|&point| Factors::new(edge, earlier, point)));
            }
            self.levels.resize(self.levels.len().max((tree.depth + 1) * points.len()), [ZEROS; 2]);
            self.levels[..points.len()].fill([Strip([1.0; STRIP]), ZEROS]);
            vectorised(
                #[inline(always)]
                |_| {
                    for (first, sums) in (0..BLOCK).step_by(STRIP).zip(sums.chunks_exact_mut(self.gains.len())) {
                        self.walk(tree, points.len(), first);
                        self.add_gains(tree, sums);
                    }
                },
            );
        }
    }

    #[inline(always)]
    fn add_gains(&mut self, tree: &Walk, sums: &mut [Strip]) {
        for &feature in &tree.all_features {
            let gains = std::mem::replace(&mut self.gains[feature as usize], ZEROS).0;
            let rows = sums[feature as usize].0.iter_mut().zip(gains);
            match self.is_f32 {
                true => rows.for_each(|(sum, gain)| *sum = f64::from(*sum as f32 + gain as f32)),
                false => rows.for_each(|(sum, gain)| *sum += gain),
            }
        }
    }

    /// For the strip that begins with the row `first`.
    #[inline(always)]
    fn walk(&mut self, tree: &Walk, points: usize, first: usize) {
        for &Step { way, level, edge } in &tree.steps {
            let Edge { feature, earlier, share, value, .. } = tree.edges[edge as usize];
            let mask = |edge: u32| Mask::of(self.agreeing[edge as usize][first / 64] >> (first % 64));
            let (agrees, agreed) = (mask(edge), mask(earlier));
            let factors = &self.factors[edge as usize * points..][..points];
            let (upper, lower) = self.levels[usize::from(level) * points..][..2 * points].split_at_mut(points);
            let points = factors.iter().zip(upper).zip(lower);
            // A row that has left the path at an earlier edge of this feature is only divided further.
            let down = |factors: &Factors, row| agreed.choose(row, [share * value, agrees.choose(row, factors.down)]);
            let mut gain = ZEROS;
            match way {
                Way::Down => {
                    for ((factors, [product, _]), [below, sum]) in points {
                        let factors = *factors;
                        for row in 0..STRIP {
                            below.0[row] = product.0[row] * down(&factors, row);
                        }
                        *sum = ZEROS;
                    }
                    continue;
                }
                Way::Both => {
                    for ((factors, [product, sum]), _) in points {
                        let factors = *factors;
                        for row in 0..STRIP {
                            let leaf = product.0[row] * down(&factors, row);
                            sum.0[row] += leaf;
                            gain.0[row] += leaf * agrees.choose(row, factors.up);
                        }
                    }
                }
                Way::Up => {
                    for ((factors, [_, sum]), [_, leaves]) in points {
                        let (factors, leaves) = (*factors, *leaves);
                        for row in 0..STRIP {
                            sum.0[row] += leaves.0[row];
                            gain.0[row] += leaves.0[row] * agrees.choose(row, factors.up);
                        }
                    }
                }
            }
            let own = &mut self.gains[feature as usize];
            for row in 0..STRIP {
                own.0[row] += agreed.choose(row, [0.0, gain.0[row]]);
            }
        }
    }
}

/// Some rows of a strip.
#[derive(Clone, Copy)]
struct Mask([u64; STRIP]);

impl Mask {
    #[inline(always)]
    fn of(bits: u64) -> Self {
        let mut rows = [0; STRIP];
        for (byte, rows) in rows.as_chunks_mut::<8>().0.iter_mut().enumerate() {
            *rows = SPREAD.0[usize::from((bits >> (8 * byte)) as u8)];
        }
        Self(rows)
    }

    #[inline(always)]
    fn choose(&self, row: usize, [without, with]: [f64; 2]) -> f64 {
        f64::from_bits(without.to_bits() ^ self.0[row] & (without.to_bits() ^ with.to_bits()))
    }
}

/// Each bit of a byte as a whole word.
#[repr(align(64))]
struct Spread([[u64; 8]; 256]);

static SPREAD: Spread = {
    let (mut words, mut at) = ([[0; 8]; 256], 0);
    while at < 8 * 256 {
        words[at / 8][at % 8] = ((at as u64 / 8) >> (at % 8) & 1).wrapping_neg();
        at += 1;
    }
    Spread(words)
};

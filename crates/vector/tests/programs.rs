//! Random programs give, on every back end, what their operations give row by row.

use baton_vector::{Backend, Builder, Format, Input, Kernel, Op, TableSize, Value, Workspace};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

const BACKENDS: [Backend; 3] = [Backend::Interpreter, Backend::Avx2, Backend::Avx512];
const AWKWARD: [f64; 12] =
    [0.0, -0.0, 1.0, -1.0, 0.5, 2.5, -1.5, 5e-324, 1e300, f64::INFINITY, f64::NEG_INFINITY, f64::NAN];

fn float(random: &mut StdRng) -> f64 {
    if random.random_bool(0.2) { *AWKWARD.choose(random).unwrap() } else { random.random_range(-9.0..9.0) }
}

fn percent() -> u64 {
    std::env::var("BATON_TEST_PERCENT").map_or(100, |percent| percent.parse().unwrap())
}

/// Valgrind's fused multiply gives zeros the wrong sign.
fn same(got: u64, want: u64) -> bool {
    let (x, y) = (f64::from_bits(got), f64::from_bits(want));
    got == want || x.is_nan() && y.is_nan() || x == y && std::env::var_os("BATON_TEST_VALGRIND").is_some()
}

/// A value, and its rows.
type Known<'a> = (Value<'a>, Vec<u64>);

enum Data {
    Rows(Vec<u8>),
    Runs(Vec<f64>, Vec<u32>),
    Table(Vec<f64>),
}

struct Maker<'a> {
    builder: &'a Builder,
    random: StdRng,
    rows: usize,
    floats: Vec<Known<'a>>,
    masks: Vec<Known<'a>>,
    data: Vec<Data>,
    parameters: Vec<u64>,
}

impl<'a> Maker<'a> {
    fn apply(&self, op: Op, of: &[&Known<'a>]) -> Known<'a> {
        let word = |at: usize, row: usize| of.get(at).map_or(0, |known| known.1[row]);
        let rows = (0..self.rows).map(|row| op.apply(word(0, row), word(1, row), word(2, row)));
        (self.builder.apply(op, &Vec::from_iter(of.iter().map(|known| known.0))), rows.collect())
    }

    fn ints(&mut self, range: std::ops::Range<i64>) -> Known<'a> {
        let format = *[Format::I8, Format::I16, Format::I32, Format::Words].choose(&mut self.random).unwrap();
        let most = 1 << (format as u32 - 1).min(51);
        let ints = Vec::from_iter(
            (0..self.rows).map(|_| self.random.random_range(range.start.max(-most)..range.end.min(most))),
        );
        self.data.push(Data::Rows(
            ints.iter().flat_map(|int| int.to_le_bytes().into_iter().take(format as usize / 8)).collect(),
        ));
        (self.builder.input(format), ints.into_iter().map(|int| int as u64).collect())
    }

    fn add_input(&mut self) {
        let (builder, rows) = (self.builder, self.rows);
        let mut floats = |count: usize| Vec::from_iter((0..count).map(|_| float(&mut self.random)));
        let (some, table) = (floats(rows), floats(40));
        let known = match self.random.random_range(0..7) {
            0 => (builder.float(some[0]), vec![some[0].to_bits(); rows]),
            1 => {
                self.parameters.push(some[0].to_bits());
                (builder.parameter(), vec![some[0].to_bits(); rows])
            }
            2 => {
                self.data.push(Data::Rows(some.iter().flat_map(|float| float.to_le_bytes()).collect()));
                (builder.input(Format::Words), some.iter().map(|float| float.to_bits()).collect())
            }
            3 => {
                let ints = self.ints(i64::MIN..i64::MAX);
                self.apply(Op::FromInt, &[&ints])
            }
            4 => {
                let table = table[..self.random.random_range(1..=40)].to_vec();
                let positions = self.ints(0..table.len() as i64);
                let rows = positions.1.iter().map(|&at| table[at as usize].to_bits()).collect();
                let value = positions.0.look_up(builder.table(TableSize::of(table.len())));
                self.data.push(Data::Table(table));
                (value, rows)
            }
            5 => {
                let share = *[0.3, 0.01, 0.001].choose(&mut self.random).unwrap();
                let starts =
                    Vec::from_iter((0..=rows).filter(|&row| row == 0 || row == rows || self.random.random_bool(share)));
                let each =
                    (0..rows).map(|row| some[starts.partition_point(|&start| start <= row) - 1].to_bits()).collect();
                self.data.push(Data::Runs(some, starts.into_iter().map(|start| start as u32).collect()));
                (builder.runs(), each)
            }
            _ => {
                let bytes = Vec::from_iter((0..rows.div_ceil(8)).map(|_| self.random.random::<u8>()));
                let each = (0..rows).map(|row| u64::from(bytes[row / 8] >> (row % 8) & 1).wrapping_neg()).collect();
                self.data.push(Data::Rows(bytes));
                return self.masks.push((builder.input(Format::Bits), each));
            }
        };
        self.floats.push(known);
    }

    fn add_step(&mut self) {
        use Op::*;
        let random = &mut self.random;
        let recent = self.floats.len().saturating_sub(*[3, 100].choose(random).unwrap());
        let [a, b, c] = &[(); 3].map(|()| self.floats[recent..].choose(random).unwrap().clone());
        let [m, n] = &[(); 2].map(|()| self.masks.choose(random).unwrap().clone());
        let arithmetic = [
            Add,
            Subtract,
            Multiply,
            Divide,
            MultiplyAdd,
            MultiplySubtract,
            Root,
            Min,
            Max,
            Floor,
            Ceiling,
            Truncate,
            Nearest,
        ];
        let [arithmetic, test, logic] =
            [&arithmetic[..], &[Equal, Less, AtMost, NotEqual, NotAtMost], &[And, Or, Xor, AndNot]]
                .map(|ops| *ops.choose(random).unwrap());
        match random.random_range(0..25) {
            // The builder has shortcuts for these.
            20 => self.masks.push(self.apply(Xor, &[m, &self.masks[0]])),
            21 => self.floats.push(self.apply(Select, &[&self.apply(Less, &[a, b]), a, b])),
            22 => self.floats.push(self.apply(Select, &[&self.apply(Less, &[b, a]), a, b])),
            23 | 24 => {
                let [one, other] = &[(); 2]
                    .map(|()| *AWKWARD[..5].choose(random).unwrap())
                    .map(|it| (self.builder.float(it), vec![it.to_bits(); self.rows]));
                self.floats.extend([
                    self.apply(Select, &[m, a, one]),
                    self.apply(Select, &[m, other, b]),
                    self.apply(Select, &[m, one, other]),
                ]);
            }
            0..3 => self.masks.push(self.apply(test, &[a, b])),
            3 => self.masks.push(self.apply(logic, &[m, n])),
            4..6 => self.floats.push(self.apply(Select, &[m, a, b])),
            6..8 => self.floats.push(self.apply(Select, &[self.masks.last().unwrap(), a, b])),
            8 => {
                let difference = self.apply(SubtractInts, &[&self.apply(SignBit, &[m]), n]);
                self.floats.push(self.apply(FromInt, &[&difference]));
            }
            9 => {
                let kernel = Kernel(|a, b| a.iter_mut().zip(b).for_each(|(a, b)| *a -= b));
                self.floats.push((a.0.call(kernel, Some(b.0)), self.apply(Subtract, &[a, b]).1));
            }
            _ => self.floats.push(self.apply(arithmetic, &[a, b, c][..arithmetic.arity()])),
        }
    }
}

fn check(seed: u64, rows: usize, backend: Backend, workspace: &mut Workspace) {
    let builder = Builder::default();
    let (floats, masks) =
        (vec![(builder.float(1.5), vec![1.5f64.to_bits(); rows])], vec![(builder.mask(true), vec![!0; rows])]);
    let (random, data, parameters) = (StdRng::seed_from_u64(seed), Vec::new(), Vec::new());
    let mut maker = Maker { builder: &builder, random, rows, floats, masks, data, parameters };
    for step in 0..maker.random.random_range(5..120) {
        if step < 4 || maker.random.random_bool(0.15) { maker.add_input() } else { maker.add_step() }
    }
    let Maker { mut random, floats, masks, data, parameters, .. } = maker;
    let mut some = |all: &[Known], output: fn(Value) -> _| {
        Vec::from_iter(
            all.iter().filter(|_| random.random_bool(0.25)).map(|(value, rows)| (output(*value), rows.clone())),
        )
    };
    let (tiles, words) = (some(&floats, |value| value.to_tiles()), some(&floats, |value| value.to_words()));
    let bits = some(&masks, |value| value.to_bits());
    let guard = masks
        .iter()
        .min_by_key(|mask| mask.1.iter().filter(|word| **word != 0).count())
        .filter(|_| seed.is_multiple_of(3));
    let passes = guard.inspect(|guard| guard.0.forbid()).is_none_or(|guard| guard.1.iter().all(|word| *word == 0));
    let program = builder.finish(backend);

    let what = format!("seed {seed}, {rows} rows, {backend:?}");
    let inputs = Vec::from_iter(data.iter().map(|data| match data {
        Data::Rows(bytes) => Input::Rows(bytes),
        Data::Runs(values, starts) => Input::Runs(values, starts),
        Data::Table(values) => Input::Table(values),
    }));
    let mut done = 0;
    let has_passed = workspace.bind(&program, &parameters)
        && workspace.run(&program, &inputs, rows, |got| {
            assert_eq!(std::mem::replace(&mut done, got.rows.end), got.rows.start);
            for (output, want) in &tiles {
                assert!(
                    got.get(*output).iter().zip(&want[got.rows.clone()]).all(|(a, b)| same(a.to_bits(), *b)),
                    "{what}"
                );
            }
        });
    assert_eq!(has_passed, passes, "{what}");
    if passes {
        assert_eq!(done, rows);
        let mut taken = std::collections::BTreeMap::new();
        for (output, want) in words {
            let got = taken.entry(output).or_insert_with(|| workspace.take(output));
            assert!(got.len() == rows && got.iter().zip(want).all(|(got, want)| same(*got, want)), "{what}");
        }
        for (output, want) in bits {
            let got = taken.entry(output).or_insert_with(|| workspace.take(output));
            assert!((0..rows).all(|row| got[row / 64] >> (row % 64) & 1 == want[row] & 1), "{what}");
        }
    }
}

#[test]
fn every_back_end_gives_the_defined_bits_for_every_remainder() {
    let mut workspace = Workspace::default();
    for seed in 0..20 * percent() {
        let rows = 1 + seed as usize % 131 + [0, 0, 0, 200, 1000, 2000][seed as usize / 7 % 6];
        BACKENDS.into_iter().for_each(|backend| check(seed, rows, backend, &mut workspace));
    }
}

#[test]
fn a_quotient_has_the_bits_of_a_division_or_fails_its_guard() {
    let (mut random, mut workspace, mut passed) = (StdRng::seed_from_u64(1), Workspace::default(), 0);
    for round in 0..percent() as usize * 30 {
        // Long stretches of ones or of zeros are the hard cases for a reciprocal.
        let fraction = random.random::<u64>() >> random.random_range(12..64) ^ [0, (1 << 52) - 1][round % 2];
        let any = f64::from_bits(random.random_range(880..1170) << 52 | fraction);
        let divisor = *[any, any, round as f64, AWKWARD[round / 7 % 12]].choose(&mut random).unwrap();
        let (is_whole, scale) = (round % 5 == 0, 2f64.powi(random.random_range(-800..800)));
        let mut dividends = vec![0.0, -0.0, if random.random_bool(0.2) { float(&mut random) } else { 1.0 }];
        for _ in 0..100 {
            // The quotient is very near to the middle between two floats.
            let x = random.random_range(1.0..2.0f64).mul_add(divisor, divisor * f64::EPSILON / 2.0) * scale;
            dividends.extend([x, -x.next_up(), x.next_down(), f64::from(random.random::<i32>())]);
        }
        dividends.iter_mut().filter(|_| is_whole).for_each(|x| *x = *x as i64 as f64);
        let builder = Builder::hopeful();
        let (x, parameter) = (builder.input(Format::Words), builder.parameter());
        // The first is left to the divider.
        (x + 1.0).over(parameter, false);
        let output = x.over(if random.random() { parameter } else { builder.float(divisor) }, is_whole).to_words();
        let program = builder.finish(BACKENDS[round % 3]);
        let bytes = Vec::from_iter(dividends.iter().flat_map(|x| x.to_le_bytes()));
        if workspace.bind(&program, &[divisor.to_bits()])
            && workspace.run(&program, &[Input::Rows(&bytes)], dividends.len(), |_| {})
        {
            let wrong =
                dividends.iter().zip(workspace.take(output)).find(|(x, got)| !same(*got, (*x / divisor).to_bits()));
            assert_eq!(wrong, None, "by {divisor:e}");
            passed += 1;
        } else {
            assert!(program.is_hopeful());
        }
    }
    assert!(passed > percent() * 15);
}

#[test]
fn a_quotient_of_products_has_those_bits_too() {
    let (mut random, mut workspace, mut passed) = (StdRng::seed_from_u64(1), Workspace::default(), 0);
    for round in 0..percent() as usize * 20 {
        let mut any = |bits: i32| random.random_range(-2.0..2.0) * 2f64.powi(random.random_range(-bits..bits));
        let (centre, divisor, is_scaled) = (any([150, 400][round % 2]), any(130).abs(), round % 3 == 0);
        let xs =
            Vec::from_iter((0..70u64).map(|at| f64::from_bits(centre.to_bits() + at * at * at)).chain([0.0, any(400)]));
        let builder = Builder::hopeful();
        let (x, parameters) = (builder.input(Format::Words), [builder.parameter(), builder.parameter()]);
        (x + 1.0).over(parameters[1], false);
        let square = (x - parameters[0]) * (x - parameters[0]);
        let output = (if is_scaled { square * x } else { square }).over(parameters[1], false).to_words();
        let (program, bytes) =
            (builder.finish(BACKENDS[round / 6 % 3]), Vec::from_iter(xs.iter().flat_map(|x| x.to_le_bytes())));
        if workspace.bind(&program, &[centre, divisor].map(f64::to_bits))
            && workspace.run(&program, &[Input::Rows(&bytes)], xs.len(), |_| {})
        {
            let want = |x: f64| ((x - centre) * (x - centre) * if is_scaled { x } else { 1.0 } / divisor).to_bits();
            assert!(xs.iter().zip(workspace.take(output)).all(|(x, got)| same(got, want(*x))), "round {round}");
            passed += 1;
        }
    }
    assert!(passed > percent() * 2);
}

#[test]
fn a_position_beyond_a_table_reads_nothing_else() {
    for (backend, rows) in BACKENDS.into_iter().flat_map(|backend| [3, 12, 100].map(|rows| (backend, rows))) {
        let builder = Builder::default();
        let output = builder.input(Format::Words).look_up(builder.table(TableSize::of(rows))).to_words();
        let (program, mut workspace) = (builder.finish(backend), Workspace::default());
        let positions = Vec::from_iter([-1, i64::MIN, i64::MAX, 100, 1 << 32].into_iter().flat_map(i64::to_le_bytes));
        let inputs = [Input::Rows(&positions), Input::Table(&vec![7.0; rows])];
        assert!(workspace.bind(&program, &[]) && workspace.run(&program, &inputs, 5, |_| {}));
        assert!(workspace.take(output).into_iter().all(|word| [0.0, 7.0].contains(&f64::from_bits(word))));
    }
}

#[cfg(all(target_arch = "x86_64", target_os = "linux"))]
#[test]
fn machine_code_is_used_and_cannot_be_written() {
    let writable_code = || std::fs::read_to_string("/proc/self/maps").unwrap().matches(" rwx").count();
    let (before, builder) = (writable_code(), Builder::default());
    (builder.input(Format::Words) + 1.0).to_words();
    let program = builder.finish(Backend::Avx2);
    assert_eq!(program.backend() == Backend::Avx2, is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma"));
    // Valgrind has such pages of its own.
    assert!(writable_code() == before || std::env::var("BATON_TEST_VALGRIND").is_ok());
}

/// The policy holds for a whole process and for good, so the test starts itself again.
#[cfg(all(target_arch = "x86_64", target_os = "linux"))]
#[test]
fn a_host_that_forbids_executable_memory_gets_the_interpreter() {
    const NAME: &str = "a_host_that_forbids_executable_memory_gets_the_interpreter";
    if std::env::var("IS_THE_CHILD").is_err() {
        let mut again = std::process::Command::new(std::env::current_exe().unwrap());
        return assert!(again.args(["--exact", NAME]).env("IS_THE_CHILD", "1").output().unwrap().status.success());
    }
    // SAFETY: it takes only numbers. Linux before 6.3 lacks the policy.
    let is_forbidden =
        unsafe { libc::prctl(libc::PR_SET_MDWE, u64::from(libc::PR_MDWE_REFUSE_EXEC_GAIN), 0u64, 0u64, 0u64) } == 0;
    let builder = Builder::default();
    (builder.input(Format::Words) + 1.0).to_words();
    assert!(builder.finish(Backend::Avx2).backend() == Backend::Interpreter || !is_forbidden);
    check(1, 100, Backend::Avx2, &mut Workspace::default());
}

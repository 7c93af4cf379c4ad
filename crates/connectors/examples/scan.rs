//! Times pinning and reading an input: `scan ROOT PATH THREADS SPLIT_BYTES [COLUMN...]`.

use std::{
    error::Error,
    sync::atomic::{AtomicUsize, Ordering},
    time::Instant,
};

use baton_connectors::{InputError, pin, read, split};

/// As in the `baton` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [root, path, threads, split_bytes, names @ ..] = &arguments[..] else {
        return Err("usage: scan ROOT PATH THREADS SPLIT_BYTES [COLUMN...]".into());
    };
    let began = Instant::now();
    let snapshot = pin(root, &path.as_str().into())?;
    println!("pinned {} files, {} rows, in {:.1?}", snapshot.files.len(), snapshot.rows, began.elapsed());

    let schema = snapshot.schema();
    let columns = names.iter().map(|name| schema.index_of(name)).collect::<Result<Vec<_>, _>>()?;
    let (splits, threads) = (split(&snapshot.files, split_bytes.parse()?), threads.parse()?);
    let next = AtomicUsize::new(0);
    let work = || -> Result<(), InputError> {
        while let Some(split) = splits.get(next.fetch_add(1, Ordering::Relaxed)) {
            read(root, split, &Default::default(), &snapshot.mapping, &schema, &columns, &[])?
                .try_for_each(|batch| batch.map(drop))?;
        }
        Ok(())
    };
    let mut times = Vec::new();
    for _ in 0..5 {
        next.store(0, Ordering::Relaxed);
        let began = Instant::now();
        std::thread::scope(|scope| {
            let workers: Vec<_> = (0..threads).map(|_| scope.spawn(work)).collect();
            workers.into_iter().try_for_each(|worker| worker.join().expect("reading does not panic"))
        })?;
        times.push(began.elapsed());
    }
    times.sort();
    println!("read {} splits in {:.2?}, the median of 5; the best took {:.2?}", splits.len(), times[2], times[0]);
    Ok(())
}

//! Many seeds on many cores. Each core gets a process, which is given its next seed when it has
//! reported the last. Seeds differ widely in length, so fixed shares would end far apart.

use std::{
    collections::BTreeSet,
    fmt,
    io::{self, BufRead, BufReader, Write},
    ops::{ControlFlow, Range},
    path::PathBuf,
    process::{Child, Command, Stdio},
    sync::{Arc, mpsc},
};

use parking_lot::Mutex;

use crate::{Report, Violation, coverage::REQUIRED, diary::Counts, run};

/// A range of seeds to run.
#[derive(Debug, Clone)]
pub struct Sweep {
    /// The `circlestore-sim` binary.
    pub program: PathBuf,
    /// The seeds.
    pub seeds: Range<u64>,
    /// How many processes.
    pub jobs: usize,
}

/// What a [`Sweep`] found.
#[derive(Debug, Default)]
pub struct Summary {
    /// How many seeds ran.
    pub seeds: u64,
    /// The seeds that failed, lowest first.
    pub failures: Vec<(u64, Violation)>,
    /// How often each kind of thing happened in all.
    pub counts: Counts,
}

impl Summary {
    /// The kinds of thing that should have happened, and did not.
    pub fn never_happened(&self) -> Vec<&'static str> {
        REQUIRED
            .iter()
            .copied()
            .filter(|kind| !self.counts.contains_key(*kind))
            .collect()
    }

    fn add(&mut self, report: Report) {
        self.seeds += 1;
        report
            .counts
            .into_iter()
            .for_each(|(kind, count)| *self.counts.entry(kind).or_default() += count);
        self.failures
            .extend(report.violation.map(|violation| (report.seed, violation)));
        self.failures.sort_by_key(|(seed, _)| *seed);
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.counts
            .iter()
            .try_for_each(|(kind, count)| writeln!(f, "{count:>10}  {kind}"))?;
        self.failures
            .iter()
            .try_for_each(|(seed, violation)| writeln!(f, "seed {seed}: {violation}"))?;
        write!(f, "{} seeds, {} failed", self.seeds, self.failures.len())
    }
}

impl Sweep {
    /// Runs the seeds, and shows `watch` each as it ends, until that has seen enough.
    pub fn run(&self, mut watch: impl FnMut(&Report) -> ControlFlow<()>) -> io::Result<Summary> {
        let (reports, received) = mpsc::channel();
        let unclaimed = Arc::new(Mutex::new(self.seeds.clone()));
        let workers = (0..self.jobs).map(|_| self.start(unclaimed.clone(), reports.clone()));
        let workers = workers.collect::<io::Result<Vec<_>>>()?;
        drop(reports);
        let mut summary = Summary::default();
        let mut left: BTreeSet<_> = self.seeds.clone().collect();
        let flow = received.into_iter().try_for_each(|report| {
            left.remove(&report.seed);
            let flow = watch(&report);
            summary.add(report);
            flow
        });
        workers
            .into_iter()
            .try_for_each(|mut worker| worker.kill().and_then(|()| worker.wait()).map(drop))?;
        match left.first().filter(|_| flow.is_continue()) {
            None => Ok(summary),
            Some(seed) => Err(io::Error::other(format!(
                "a worker died at seed {seed}, and {} seeds were not run",
                left.len()
            ))),
        }
    }

    fn start(
        &self,
        unclaimed: Arc<Mutex<Range<u64>>>,
        reports: mpsc::Sender<Report>,
    ) -> io::Result<Child> {
        let mut worker = Command::new(&self.program)
            .arg("work")
            .env("RAYON_NUM_THREADS", "1")
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()?;
        let pipes = worker.stdin.take().zip(worker.stdout.take());
        let (mut input, output) = pipes.ok_or(io::ErrorKind::BrokenPipe)?;
        let mut lines = BufReader::new(output).lines();
        std::thread::spawn(move || {
            std::iter::from_fn(|| unclaimed.lock().next()).try_for_each(|seed| {
                writeln!(input, "{seed}").ok()?;
                let report = serde_json::from_str(&lines.next()?.ok()?).ok()?;
                reports.send(report).ok()
            })
        });
        Ok(worker)
    }
}

/// One process of a [`Sweep`]: it answers each seed on its input with a line of JSON.
pub fn work() -> io::Result<()> {
    let answer = |line: io::Result<String>| {
        let seed = line?.parse().map_err(io::Error::other)?;
        writeln!(io::stdout(), "{}", serde_json::to_string(&run(seed))?)
    };
    // The pipe breaks when the sweep has seen enough.
    io::stdin().lines().try_for_each(answer).or_else(|error| {
        if error.kind() == io::ErrorKind::BrokenPipe {
            Ok(())
        } else {
            Err(error)
        }
    })
}

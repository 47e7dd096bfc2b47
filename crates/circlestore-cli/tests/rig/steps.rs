//! Killing a command at each of its steps in turn, with the library of `steps.c`.

use std::{path::Path, process::Command, thread};

use super::{Process, Ran, Site};

const AT_ONCE: usize = 4;

pub struct Step<'a> {
    library: &'a Path,
    pub number: usize,
}

impl Step<'_> {
    /// Starts a process that is killed if it gets to this step.
    pub fn spawn(&self, command: &mut Command) -> Process {
        let command = command.env("LD_PRELOAD", self.library);
        Process::spawn(command.env("KILL_AT_STEP", self.number.to_string()))
    }
}

/// Runs a story for each step, until it answers that its process was not killed. Returns the number of kills.
pub fn at_each_step(story: impl Fn(Step) -> bool + Sync) -> usize {
    let site = Site::new();
    let (source, library) = (
        site.file("steps.c", include_str!("steps.c")),
        &site.path("steps.so"),
    );
    let compiled = Ran::of(
        Command::new("cc")
            .args(["-shared", "-fPIC", &source, "-ldl", "-o"])
            .arg(library),
    );
    assert!(compiled.status.success(), "{compiled:#?}");
    let kills_from = &|first: usize| {
        (first..)
            .step_by(AT_ONCE)
            .take_while(|&number| story(Step { library, number }))
            .count()
    };
    thread::scope(|scope| {
        let threads =
            Vec::from_iter((1..=AT_ONCE).map(|first| scope.spawn(move || kills_from(first))));
        threads.into_iter().map(|it| it.join().unwrap()).sum()
    })
}

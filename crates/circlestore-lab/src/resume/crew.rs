//! The devices, in several processes, since one may open too few files. Orders and answers are lines of JSON.

use std::{
    collections::BTreeMap,
    io::{BufRead, BufReader, Write},
    ops::Range,
    path::Path,
    process::{Child, Command, Stdio},
    thread,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, Result, anyhow, ensure};
use circlestore::{Audience, Device, ItemState, LogQuery, Options, Position, Subject, WriteId};
use circlestore_protocol::Hash;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::PATIENCE;

/// How many one process has.
pub const DEVICES: usize = 250;
/// Each device's pace at Larkspur's peak.
const WRITE_EVERY: Duration = Duration::from_secs(30);

/// Each is answered with one value for each device.
#[derive(Serialize, Deserialize)]
pub enum Order {
    /// Gives the users' ids.
    Join(Vec<String>),
    /// Gives what each has [`Seen`].
    Sync,
    /// Makes so many writes, and sends them. Gives their number.
    Work(usize),
    /// Goes on writing until the store and each of its circles have been trimmed past this position. Gives the number of writes.
    Outlast(Position),
    /// These devices write at the peak's pace until a write is saved. Gives that time, and the number of writes.
    WorkUntilSaved(Range<usize>),
}

/// The number of rows and the digest of each audience.
pub type Seen = BTreeMap<String, (u64, Hash)>;

/// Dropping it kills the processes.
pub struct Crews(Vec<Child>);

impl Crews {
    pub fn start(folder: &Path, devices: usize) -> Result<Self> {
        let mut crews = Self(Vec::new());
        for number in 0..devices.div_ceil(DEVICES) {
            let mut command = Command::new(std::env::current_exe()?);
            command
                .arg("resume-crew")
                .arg(folder.join(number.to_string()));
            command.stdin(Stdio::piped()).stdout(Stdio::piped());
            crews.0.push(command.spawn()?);
        }
        Ok(crews)
    }

    pub fn ask<T: DeserializeOwned>(&mut self, order: impl Fn(usize) -> Order) -> Result<Vec<T>> {
        self.send(order)?;
        self.answers()
    }

    pub fn send(&mut self, order: impl Fn(usize) -> Order) -> Result<()> {
        for (number, crew) in self.0.iter_mut().enumerate() {
            let line = serde_json::to_string(&order(number))?;
            writeln!(crew.stdin.as_mut().context("no pipe")?, "{line}")?;
        }
        Ok(())
    }

    pub fn answers<T: DeserializeOwned>(&mut self) -> Result<Vec<T>> {
        let mut answers = Vec::new();
        for crew in &mut self.0 {
            let mut line = String::new();
            BufReader::new(crew.stdout.as_mut().context("no pipe")?).read_line(&mut line)?;
            answers.extend(serde_json::from_str::<Vec<T>>(&line).context("a device has failed")?);
        }
        Ok(answers)
    }
}

impl Drop for Crews {
    fn drop(&mut self) {
        for crew in &mut self.0 {
            let _ = crew.kill();
            let _ = crew.wait();
        }
    }
}

/// The child's side.
pub fn serve(folder: &Path) -> Result<()> {
    let (mut devices, mut following) = (Vec::new(), Vec::new());
    std::fs::create_dir_all(folder)?;
    for line in std::io::stdin().lines() {
        match serde_json::from_str(&line?)? {
            Order::Join(codes) => {
                for code in codes {
                    let options = Options {
                        sole_process: true,
                        ..Options::default()
                    };
                    let path = folder.join(devices.len().to_string());
                    devices.push(Device::prepare_join(&path, &code.parse()?, options)?);
                }
                answer(&devices, 8, |it| {
                    it.sync(Some(PATIENCE))?;
                    Ok(it.user()?)
                })
            }
            Order::Sync => answer(&devices, 8, look),
            Order::Work(writes) => answer(&devices, 8, |it| work(it, writes)),
            Order::Outlast(position) => {
                let _following = Vec::from_iter(devices.iter().map(Device::follow));
                answer(&devices, DEVICES, |it| outlast(it, position))
            }
            Order::WorkUntilSaved(range) => {
                let devices = &devices[range.start..range.end.min(devices.len())];
                following.extend(devices.iter().map(Device::follow));
                answer(devices, DEVICES, work_until_saved)
            }
        }?;
    }
    Ok(())
}

/// Does a job on each device, with so many at once, and prints the results.
fn answer<T: Serialize + Send>(
    devices: &[Device],
    at_once: usize,
    job: impl Fn(&Device) -> Result<T> + Sync,
) -> Result<()> {
    thread::scope(|scope| {
        let shares = devices.chunks(devices.len().div_ceil(at_once).max(1));
        let threads =
            shares.map(|it| scope.spawn(|| it.iter().map(&job).collect::<Result<Vec<_>>>()));
        let mut results = Vec::new();
        for thread in Vec::from_iter(threads) {
            results.extend(thread.join().map_err(|_| anyhow!("a device panicked"))??);
        }
        println!("{}", serde_json::to_string(&results)?);
        Ok(())
    })
}

pub fn write(device: &Device, audience: Audience) -> Result<WriteId> {
    let sql = "INSERT INTO note (audience, body) VALUES (?, hex(randomblob(100)))";
    let committed = device.execute(sql, &[audience.to_string().into()])?;
    committed.write.context("an insert made no write")
}

/// A device's circles, or the store if it has none.
fn workplaces(device: &Device) -> Result<Vec<Audience>> {
    let mut audiences = device.status()?.audiences;
    if audiences.len() > 1 {
        audiences.remove(&Audience::Store);
    }
    Ok(audiences.into_keys().collect())
}

fn work(device: &Device, writes: usize) -> Result<usize> {
    let audiences = [Audience::Store]
        .into_iter()
        .chain(workplaces(device)?.into_iter().cycle());
    for audience in audiences.take(writes) {
        write(device, audience)?;
    }
    device.sync(Some(PATIENCE))?;
    Ok(writes)
}

fn outlast(device: &Device, position: Position) -> Result<u32> {
    let (began, mut writes) = (Instant::now(), 0);
    for audience in device.status()?.audiences.into_keys().rev() {
        let query = LogQuery {
            audience,
            subject: Subject::Writes,
            after: position,
            limit: 1,
        };
        // An audit fails if the log is trimmed beneath it.
        while !device
            .log_forwards(&query)
            .is_ok_and(|it| it.after > position)
        {
            ensure!(began.elapsed() < PATIENCE, "{audience} is not trimmed");
            // Trimming needs a second user's checkpoint, which only more writes make due.
            // A device that trimming has left behind refuses them while it loads the circle again.
            writes += u32::from(write(device, audience).is_ok());
            thread::sleep(Duration::from_secs(3));
        }
    }
    Ok(writes)
}

fn work_until_saved(device: &Device) -> Result<(SystemTime, u32)> {
    let (audiences, began) = (workplaces(device)?, Instant::now());
    let (first, mut writes) = (write(device, audiences[0])?, 1);
    let offset = WRITE_EVERY.mul_f64(rand::random());
    while (device.outbox_item(first)?).is_some_and(|it| it.state == ItemState::Pending) {
        ensure!(began.elapsed() < PATIENCE, "a write stays pending");
        if began.elapsed() + offset > WRITE_EVERY * writes {
            write(device, audiences[writes as usize % audiences.len()])?;
            writes += 1;
        }
        thread::sleep(Duration::from_millis(250));
    }
    Ok((SystemTime::now(), writes))
}

fn look(device: &Device) -> Result<Seen> {
    device.sync(Some(PATIENCE))?;
    let mut seen = Seen::new();
    for (audience, status) in device.status()?.audiences {
        let sql = "SELECT 1 FROM note WHERE audience = ?";
        let rows = device.query(sql, &[audience.to_string().into()])?.rows;
        seen.insert(audience.to_string(), (rows.len() as u64, status.digest));
    }
    Ok(seen)
}

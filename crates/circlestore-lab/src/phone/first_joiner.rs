//! The first and the second person to join what one person has written alone.
//!
//! In the other cases two devices have published and vouched for every checkpoint. Here nobody
//! has had a reason or a partner to, so this case makes a store of its own. Its owner is a real
//! device with the default options, and stays online.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::Result;
use circlestore::{Audience, CircleId, Device, Invitation, NewStore, Options};

use super::{
    PATIENCE,
    app::{AppOrder, Job, Writing},
    figures::Row,
    files::{self, Cache},
    link::{Link, LinkShape},
    plan::{LARGE_CIRCLE, OWN_CIRCLE, Plan},
    reference::{self, Reference},
    store,
};
use crate::data::{Class, Write};

const WRITES_A_ROW: u64 = 5;
/// The owner waits for the relay after so many writes.
const STEP: usize = 1_000;

struct Trial<'a> {
    plan: &'a Plan,
    link: &'a Link,
    under: Option<&'a str>,
    folder: &'a Path,
    owner: Device,
    circles: Vec<CircleId>,
    /// How many writes the joiners have made.
    writes_made: usize,
}

pub fn run(plan: &Plan, link: &Link, scratch: &Path, under: Option<&str>) -> Result<Vec<Row>> {
    let folder = tempfile::tempdir_in(scratch)?;
    let folder = folder.path();
    let _relay = store::start_new_relay(folder, plan)?;
    let new = NewStore {
        relays: vec![store::direct_url()],
        schema: plan.data.ddl().into(),
        user: "owner".into(),
        token: None,
    };
    let options = Options {
        key: None,
        ..store::options(&folder.join("tls-cert"))
    };
    let owner = Device::create(&folder.join("owner"), &new, options)?;
    let circles = [LARGE_CIRCLE, OWN_CIRCLE].map(|it| owner.create_circle(&format!("team {it}")));
    let mut trial = Trial {
        plan,
        link,
        under,
        folder,
        circles: circles.into_iter().collect::<Result<_, _>>()?,
        owner,
        writes_made: 0,
    };
    trial.write_alone()?;
    let _following = trial.owner.follow();
    Ok([trial.admit("first")?, trial.admit("second")?].concat())
}

impl<'a> Trial<'a> {
    /// Inserts the first rows. Then updates the large circle's, and the store's as often.
    fn write_alone(&self) -> Result<()> {
        let (plan, data) = (self.plan, &self.plan.data);
        let rows = (data.tables()).map(|table| data.first_rows(table, Some(LARGE_CIRCLE)));
        let count = WRITES_A_ROW * rows.max().unwrap_or_default();
        eprintln!("one device makes {count} writes to a store of its own, and as many to a circle");
        let updates = [
            plan.updates(Class::Store, count)?,
            plan.updates(Class::Circle, count)?,
        ];
        let updates = updates.into_iter().flatten().map(|it| data.write(it));
        let mut reference = self.reference()?;
        for (number, mut write) in (1..).zip(plan.first_writes(OWN_CIRCLE + 1).chain(updates)) {
            let statements = write.statements(&data.schema, &self.circles, false);
            write.commit(&self.owner, &statements)?;
            reference.apply(write)?;
            if number % STEP == 0 {
                self.owner.sync(PATIENCE)?;
            }
        }
        self.owner.sync(PATIENCE)?;
        reference.create_empty(&self.path("empty.db"))?;
        reference.save()
    }

    /// A new user installs the app, and is then added to the large circle.
    fn admit(&mut self, name: &str) -> Result<[Row; 2]> {
        let [large, own] = [LARGE_CIRCLE, OWN_CIRCLE].map(|it| self.circles[it as usize]);
        let invitation = self.owner.invite(name, false, Invitation::WEEK)?;
        self.owner.sync(PATIENCE)?;
        let mut order = AppOrder {
            job: Job::Install(invitation.code.to_string()),
            folder: self.path(name),
            certificate: self.path("tls-cert"),
            meanwhile: None,
        };
        let (mut install, _) = order.time(self.link, LinkShape::FAST, self.under)?;
        self.check(name, &[Audience::Store])?;
        install.plain_sqlite_seconds =
            Some(self.insert(Audience::Store, "empty.db", "store.db")?);
        install.aim("times plain SQLite", install.times_plain_sqlite(), 1.5);

        let user = self.open(name)?.user()?;
        let add_to = |circle| {
            self.owner.sync(PATIENCE)?;
            self.owner.add_members(circle, &[user], false)?;
            self.owner.sync(PATIENCE)
        };
        add_to(own)?;
        self.open(name)?.sync(PATIENCE)?;
        add_to(large)?;
        order.job = Job::Join(large);
        let pause = Duration::from_millis(20);
        order.meanwhile = Some(Writing::new(
            self.plan,
            &self.circles,
            self.writes_made,
            pause,
        ));
        let (mut join, outcome) = order.time(self.link, LinkShape::FAST, self.under)?;
        self.take_in(outcome.commits.iter().map(|(write, _)| write.clone()))?;
        self.check(name, &[Audience::Store, own.into(), large.into()])?;
        join.plain_sqlite_seconds = Some(self.insert(large.into(), "store.db", "circle.db")?);
        join.aim("times plain SQLite", join.times_plain_sqlite(), 1.5);
        join.aim_for_short_commits(&outcome);
        Ok([
            install.finish(&format!("{name} joiner, store, fast")),
            join.finish(&format!("{name} joiner, circle, fast")),
        ])
    }

    /// Gives a joiner's writes to the reference.
    fn take_in(&mut self, writes: impl Iterator<Item = Write>) -> Result<()> {
        let mut reference = self.reference()?;
        for write in writes {
            reference.apply(write)?;
            self.writes_made += 1;
        }
        reference.save()
    }

    /// The seconds in which plain SQLite inserts an audience's rows into a copy of a database.
    fn insert(&self, audience: Audience, original: &str, copy: &str) -> Result<f64> {
        let (original, copy) = (self.path(original), self.path(copy));
        files::copy(&original, &copy, Cache::Warm)?;
        let time = self
            .reference()?
            .bring_level(&original, &copy, &[audience])?;
        Ok(time.as_secs_f64())
    }

    fn check(&self, name: &str, audiences: &[Audience]) -> Result<()> {
        let expected = || self.reference()?.contents();
        reference::check(&self.open(name)?, self.plan, audiences, expected)
    }

    fn reference(&self) -> Result<Reference<'a>> {
        Reference::open(&self.path("reference.db"), self.plan, &self.circles)
    }

    fn open(&self, name: &str) -> Result<Device> {
        let options = store::options(&self.path("tls-cert"));
        Ok(Device::open(&self.path(name), options)?)
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.join(name)
    }
}

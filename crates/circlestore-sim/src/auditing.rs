//! Once all is quiet, a device audits each audience that it reads. It must be told of exactly what
//! is in the log.

use circlestore::{Audience, Audit, Log, LogQuery, Position, Subject};
use circlestore_protocol::{
    Change, Entry, FlowReceiver, KeyChange,
    codec::{decode, encode},
    message::{AuditPage, ToDevice},
};

use crate::{
    actions::writes::ready_audiences,
    violation::{Checked, ensure, violation},
    world::World,
};

/// Far more steps than the pages of a simulated log take.
const STEPS: usize = 10_000;

impl World {
    pub fn audit(&mut self) -> Checked {
        let is_fit = |world: &World, it: usize| {
            world.present().contains(&it) && world.phones[it].is_usable()
        };
        let Some(phone) = self.any_phone(is_fit) else {
            return Ok(());
        };
        for audience in ready_audiences(self, phone)? {
            for subject in [Subject::Roster, Subject::Writes] {
                let query = LogQuery {
                    audience,
                    subject,
                    after: Position::START,
                    limit: usize::MAX,
                };
                let log = self.read_log(phone, &query, |_| {})??;
                let told = log
                    .entries
                    .iter()
                    .map(|it| (it.position.0, it.device, it.id));
                let logged = self
                    .checker
                    .entries()
                    .filter(|(at, entry)| *at > log.after.0 && is_about(entry, &query));
                let logged = logged.map(|(at, entry)| (at, entry.author, entry.stamp.id));
                let (told, logged): (Vec<_>, Vec<_>) = (told.collect(), logged.collect());
                ensure!(
                    told == logged,
                    Agreement,
                    "d{phone} finds {told:?} for {query:?}, and not {logged:?}"
                );

                log.entries
                    .iter()
                    .try_for_each(|entry| self.checker.check_told(audience, entry))?;
                self.audit_a_row(phone, audience, &log)?;
                self.diary.count(if log.is_proven_whole {
                    "audit"
                } else {
                    "audit of a trimmed log"
                });
                if log.is_proven_whole && !told.is_empty() {
                    self.withhold(phone, &query, told[told.len() / 2].0)?;
                }
            }
        }
        Ok(())
    }

    /// The log of the last row to be written must be just the changes to it in the whole log.
    fn audit_a_row(&mut self, phone: usize, audience: Audience, whole: &Log) -> Checked {
        let Some((_, table, id, _)) = row_changes(whole).pop() else {
            return Ok(());
        };
        let subject = Subject::Rows {
            table: table.clone(),
            key: vec![id.as_str().into()],
        };
        let query = LogQuery {
            audience,
            subject,
            after: whole.after,
            limit: usize::MAX,
        };
        let log = match self.read_log(phone, &query, |_| {})? {
            // It has been dropped.
            Err(error) if error.name() == "UnknownTable" => return Ok(()),
            log => log?,
        };
        let mut expected = row_changes(whole);
        expected.retain(|change| change.0 > log.after && change.1 == table && change.2 == id);
        let told = row_changes(&log);
        ensure!(
            told == expected,
            Agreement,
            "d{phone} finds {told:?} for {query:?}, and not {expected:?}"
        );
        self.diary.count("audit of a row");
        Ok(())
    }

    /// A relay that leaves an entry out of a whole log must be caught.
    fn withhold(&mut self, phone: usize, query: &LogQuery, position: u64) -> Checked {
        let log = self.read_log(phone, query, |page| {
            page.entries.retain(|(_, it)| it.position.0 != position)
        })?;
        let is_honest = match log {
            Err(error) => error.name() == "RelayTampered",
            // The relay has trimmed since the first audit, and the device claims no proof.
            Ok(log) => log.after > Position::START && !log.is_proven_whole,
        };
        ensure!(
            is_honest,
            Detection,
            "d{phone} does not miss position {position} in {query:?}"
        );
        Ok(())
    }

    fn read_log(
        &mut self,
        phone: usize,
        query: &LogQuery,
        edit: impl Fn(&mut AuditPage),
    ) -> Checked<circlestore::Result<Log>> {
        let mut audit = match Audit::new(self.phones[phone].device(), "", query) {
            Ok(audit) => audit,
            Err(refusal) => return Ok(Err(refusal)),
        };
        let connection = self.relays.running[0].connect();
        let mut fragments = FlowReceiver::default();
        for _ in 0..STEPS {
            let relay = &mut self.relays.running[0];
            if audit.is_done() {
                relay.disconnect(connection);
                return Ok(audit.finish());
            }
            relay.run();
            let Some(bytes) = relay.receive(connection) else {
                self.set_clocks(self.now() + 1);
                continue;
            };
            let mut message =
                decode(&bytes).map_err(|_| violation!(Soundness, "a relay sends nonsense"))?;
            // A page can be altered only once it is whole.
            if matches!(message, ToDevice::Fragment(_)) {
                match fragments.receive(message) {
                    Ok(Some(whole)) => message = whole,
                    Ok(None) => continue,
                    Err(error) => return Err(violation!(Soundness, "from a relay: {error}")),
                }
            }
            if let ToDevice::Audit(page) = &mut message {
                edit(page);
            }
            audit
                .handle(message)?
                .into_iter()
                .for_each(|request| relay.send(connection, encode(&request)));
        }
        Err(violation!(
            Liveness,
            "d{phone} never ends its audit of {query:?}"
        ))
    }
}

/// Each change's position, table, row and content, where the row's id is text.
fn row_changes(log: &Log) -> Vec<(Position, String, String, String)> {
    let changes = log.entries.iter().flat_map(|entry| {
        entry
            .audit_action
            .changes()
            .into_iter()
            .filter_map(|(_, table, content)| {
                // It comes first. A forged update may name it again.
                let id = content
                    .strip_prefix(r#"{"id":""#)?
                    .split('"')
                    .next()?
                    .to_owned();
                Some((entry.position, table?.to_owned(), id, content))
            })
    });
    changes.collect()
}

fn is_about(entry: &Entry, query: &LogQuery) -> bool {
    let audience = query.audience;
    match query.subject {
        Subject::Roster => entry.roster().is_some_and(|it| {
            it.audience == audience
                && !matches!(
                    it.change,
                    Change::Key(KeyChange::AskKey(_) | KeyChange::Rewrap(..)) | Change::Snapshot(_)
                )
        }),
        _ => entry
            .write()
            .is_some_and(|write| write.has_changes() && write.part(audience).is_some()),
    }
}

//! Running commands on a device.

use std::{collections::HashMap, fmt::Display, str::FromStr, time::Duration};

use circlestore::{
    Allow, CircleId, Device, FeedCursor, FeedQuery, Invitation, Milestone, OpenTransaction,
    Position, Receipt, Subscription, Ticket, UserId, Value, Watch, WatchPause, WriteId,
};

use crate::{
    Command, Failure, Identity, Notice, OutboxItem, Reply, Rows, Tell, archives::ArchiveJobs,
    awaited::AwaitedItems, files::FileReads, reply::to_json,
};

/// One app's use of a device: its open transaction and its live queries. It stays on the thread
/// that made it, since an open transaction holds the device's lock.
pub struct AppSession {
    device: Device,
    transaction: Option<OpenTransaction>,
    watches: HashMap<String, Watch>,
    pause: Option<WatchPause>,
    awaited: AwaitedItems,
    file_reads: FileReads,
    archive_jobs: ArchiveJobs,
    tell: Tell,
    _events: Subscription,
}

impl AppSession {
    /// Passes the device's events to `tell` for as long as the session lives.
    pub fn new(device: Device, tell: Tell) -> Self {
        let awaited = AwaitedItems::default();
        let (listener, hearing) = (tell.clone(), awaited.clone());
        let _events = device.subscribe(move |event| {
            hearing.hear(event);
            Notice::of(event).into_iter().for_each(&*listener);
        });
        Self {
            device,
            transaction: None,
            watches: HashMap::new(),
            pause: None,
            awaited,
            file_reads: FileReads::default(),
            archive_jobs: ArchiveJobs::default(),
            tell,
            _events,
        }
    }

    /// The device. Using it during a transaction would wait for ever.
    pub fn device(&self) -> &Device {
        &self.device
    }

    /// Whether a transaction is open.
    pub fn in_transaction(&self) -> bool {
        self.transaction.is_some()
    }

    /// Runs a command.
    pub fn run(&mut self, command: Command) -> Result<Reply, Failure> {
        self.dispatch(command, None)
    }

    /// Runs a command that is in JSON. With a ticket, it is safe to repeat.
    pub fn run_json(&mut self, command: &str, ticket: Option<&str>) -> Result<Reply, Failure> {
        let command = serde_json::from_str(command).inspect_err(|_| self.end_pause())?;
        match ticket {
            Some(ticket) => self.run_once(command, serde_json::from_str(ticket)?),
            None => self.run(command),
        }
    }

    /// Whether live queries are waiting for the next write of a burst.
    pub fn is_pausing(&self) -> bool {
        self.pause.is_some()
    }

    /// Lets live queries run again.
    pub fn end_pause(&mut self) {
        self.pause = None;
    }

    /// Puts a caller's `last_insert_rowid()` and the like in place, and returns those that were. Both are in JSON.
    pub fn replace_counters(&self, counters: Option<&str>) -> String {
        let counters = counters
            .and_then(|it| serde_json::from_str(it).ok())
            .unwrap_or_default();
        to_json(&match &self.transaction {
            Some(transaction) => transaction.replace_counters(counters),
            None => self.device.replace_counters(counters),
        })
    }

    /// Runs a command, unless this session or an earlier one has committed it under the same
    /// ticket. Then it gives the same reply again.
    fn run_once(&mut self, command: Command, ticket: Ticket) -> Result<Reply, Failure> {
        let receipt = if self.in_transaction() {
            None
        } else {
            self.device.receipt(&ticket)?
        };
        match receipt.and_then(|receipt| self.reply_again(&command, receipt)) {
            Some(reply) => Ok(reply),
            None => self.dispatch(command, Some(ticket)),
        }
    }

    fn dispatch(&mut self, command: Command, ticket: Option<Ticket>) -> Result<Reply, Failure> {
        // The last write of a burst ends the pause once it has run. Any other command ends it at once.
        let _ending = (self.pause.take()).filter(|_| matches!(command, Command::Execute { .. }));
        if let Command::Execute { followed: true, .. } = command {
            self.pause = Some(self.device.pause_watches());
        }
        match command {
            Command::Step { sql, parameters } => {
                let transaction = self
                    .transaction
                    .as_mut()
                    .ok_or_else(Failure::no_transaction)?;
                return Ok(Reply::Rows(transaction.execute(&sql, &parameters)?.into()));
            }
            Command::Commit => {
                let transaction = self
                    .transaction
                    .take()
                    .ok_or_else(Failure::no_transaction)?;
                return commit(transaction, Rows::default(), ticket.as_ref()).map(Reply::Rows);
            }
            Command::Rollback => self.transaction = None,
            _ if self.in_transaction() => return Err(Failure::in_transaction()),
            Command::Begin { strict } => {
                let mut transaction = self.device.begin()?;
                if strict {
                    transaction.strict()?;
                }
                self.transaction = Some(transaction);
            }
            Command::Execute {
                sql, parameters, ..
            } => {
                return self.execute(&sql, &parameters, ticket).map(Reply::Rows);
            }
            Command::Watch {
                watch,
                sql,
                parameters,
            } => self.watch(watch, &sql, &parameters)?,
            Command::Unwatch { watch } => drop(self.watches.remove(&watch)),
            Command::OutboxItem { id, reached } => return self.outbox_item(parse(&id)?, reached),
            Command::File(command) => return self.file_reads.run(&self.device, command),
            Command::StepArchiveJob { job, request } => {
                let step = self.archive_jobs.step(&self.device, job, request)?;
                return Ok(Reply::ArchiveStep(step.into()));
            }
            Command::EndArchiveJob { job } => self.archive_jobs.end(&job),
            other => {
                return call(
                    &ticket.map_or(self.device.clone(), |it| self.device.with_ticket(it)),
                    other,
                );
            }
        }
        Ok(Reply::Nothing)
    }

    fn watch(&mut self, name: String, sql: &str, parameters: &[Value]) -> Result<(), Failure> {
        let (tell, watch) = (self.tell.clone(), name.clone());
        let live = self.device.watch(sql, parameters, move |answer| {
            tell(match answer {
                Ok(rows) => Notice::Rows {
                    watch: watch.clone(),
                    rows: rows.clone().into(),
                },
                Err(error) => Notice::WatchFailed {
                    watch: watch.clone(),
                    failure: error.into(),
                },
            });
        })?;
        self.watches.insert(name, live);
        Ok(())
    }

    fn execute(
        &self,
        sql: &str,
        parameters: &[Value],
        ticket: Option<Ticket>,
    ) -> Result<Rows, Failure> {
        let Some(ticket) = ticket else {
            let committed = self.device.execute(sql, parameters)?;
            return Ok(Rows::from(committed.value).written(committed.write));
        };
        let mut transaction = self.device.begin()?;
        let rows = Rows::from(transaction.execute(sql, parameters)?);
        commit(transaction, rows, Some(&ticket))
    }

    /// The item, if it has come so far. The SDKs ask this in order to wait for it.
    fn outbox_item(&self, id: WriteId, reached: Milestone) -> Result<Reply, Failure> {
        #[cfg(feature = "native")]
        self.device.hear_of_other_processes();
        let found = self.awaited.look_up(&self.device, id, reached)?;
        Ok(found.map_or(Reply::Nothing, |it| {
            Reply::OutboxItem(OutboxItem::new(id, it))
        }))
    }

    /// There is none for a command that gives the same reply if it runs again.
    fn reply_again(&self, command: &Command, Receipt { id, note, .. }: Receipt) -> Option<Reply> {
        Some(match command {
            Command::Invite { .. }
            | Command::Link { .. }
            | Command::InviteReplacement { .. }
            | Command::PaperKey
            | Command::NameCustodian { .. } => Reply::Invitation(crate::Invitation {
                code: String::from_utf8(note).ok()?,
                id: id?.to_string(),
            }),
            Command::UndoDelete { .. } | Command::RestoreVoidedRows { .. } => {
                Reply::Undone(serde_json::from_slice(&note).ok()?)
            }
            Command::Dismiss { .. }
            | Command::DismissVoidedRows { .. }
            | Command::DropFeed { .. } => Reply::Flag(serde_json::from_slice(&note).ok()?),
            // Nobody has the first try's code, which expires unused.
            Command::ApproveSignIn { .. } => return None,
            Command::DeclareLocal { .. } | Command::ForbidHandovers { .. } => Reply::Nothing,
            Command::CreateCircle { .. } => {
                Reply::Id(CircleId::created_by(self.device.first_id().ok()?, id?).to_string())
            }
            Command::Execute { .. } | Command::Commit => {
                let (rows, counters): (Rows, _) = serde_json::from_slice(&note).unwrap_or_default();
                self.device.replace_counters(counters);
                Reply::Rows(rows.written(id))
            }
            _ => id?.into(),
        })
    }
}

/// The receipt keeps the counters with the rows, since a caller who repeats the command has missed both.
fn commit(
    transaction: OpenTransaction,
    rows: Rows,
    ticket: Option<&Ticket>,
) -> Result<Rows, Failure> {
    if let Some(ticket) = ticket {
        let counters = transaction.replace_counters(Default::default());
        transaction.replace_counters(counters);
        ticket.set_note(to_json(&(&rows, counters)));
    }
    Ok(rows.written(transaction.commit(ticket)?))
}

/// The commands that need nothing but the device.
fn call(device: &Device, command: Command) -> Result<Reply, Failure> {
    let device = &device.noting_names();
    let users = |names: &[String]| -> Result<Vec<UserId>, _> {
        names.iter().map(|name| device.find_user(name)).collect()
    };
    let within = |name: Option<String>| name.map(|name| device.find_audience(&name)).transpose();
    let lasting = |ms: Option<u64>| ms.map_or(Invitation::WEEK, Duration::from_millis);
    Ok(match command {
        Command::Identity => Reply::Identity(Identity {
            id: device.id().to_string(),
            store: device.store().to_string(),
            user: device.user()?.to_string(),
        }),
        Command::HasJoinedDespite { failure } => Reply::Flag(device.has_joined_despite(&failure)?),
        Command::Status => Reply::Status(device.status()?.into()),
        Command::Devices => Reply::Devices(device.devices()?.into_iter().map(Into::into).collect()),
        Command::SyncedAt => Reply::Time(device.synced_at()?),
        Command::Relays => Reply::Texts(device.relays()?),
        Command::SetRelays { relays } => device.set_relays(&relays).map(|()| Reply::Nothing)?,
        Command::Query { sql, parameters } => Reply::Rows(device.query(&sql, &parameters)?.into()),
        Command::DeclareLocal { ddl } => device.declare_local(&ddl).map(|()| Reply::Nothing)?,
        Command::Migrate {
            mut ddl,
            destroy,
            set_aside,
        } => {
            if set_aside {
                ddl = circlestore::schema::Schema::setting_aside(&ddl);
            }
            device.migrate_with(&ddl, Allow { destroy })?.into()
        }
        Command::RestoreConflicts {
            write,
            audience,
            onto_present_rows,
        } => device
            .restore_conflicts_with(
                parse(&write)?,
                within(audience)?,
                circlestore::Onto::present_rows_if(onto_present_rows),
            )?
            .into(),
        Command::DismissConflicts { write, audience } => device
            .dismiss_conflicts(parse(&write)?, within(audience)?)?
            .into(),
        Command::UndoDelete {
            write,
            audience,
            onto_present_rows,
        } => device
            .undo_delete_with(
                parse(&write)?,
                within(audience)?,
                circlestore::Onto::present_rows_if(onto_present_rows),
            )?
            .into(),
        Command::MoveRow {
            table,
            key,
            from,
            to,
        } => device
            .move_row(
                &table,
                &key,
                device.find_audience(&from)?,
                device.find_audience(&to)?,
            )?
            .into(),
        Command::Invite {
            name,
            admin,
            valid_for_ms,
            external_id,
        } => match external_id {
            None => device.invite(&name, admin, lasting(valid_for_ms))?.into(),
            Some(_) if admin => {
                return Err(Failure::bad_argument(
                    "an invite with an external id cannot be for an admin; appoint her once she has joined",
                ));
            }
            Some(id) => device
                .invite_with_id(&name, &id, lasting(valid_for_ms))?
                .into(),
        },
        Command::Link { valid_for_ms } => device.link(lasting(valid_for_ms))?.into(),
        Command::InviteReplacement {
            user,
            valid_for_ms,
            destroy,
        } => device
            .invite_replacement_with(
                device.find_former_user(&user)?,
                lasting(valid_for_ms),
                Allow { destroy },
            )?
            .into(),
        Command::ApproveSignIn {
            code,
            replace,
            answers,
        } => crate::sign_in::approve(device, &code, replace.as_deref(), &answers)?,
        Command::PaperKey => device.paper_key()?.into(),
        Command::NameCustodian { name } => device.name_custodian(&name)?.into(),
        Command::ConfirmUser {
            user,
            safety_number,
            unverified,
        } => {
            let user = device.find_user(&user)?;
            let confirmed = match safety_number.as_deref() {
                None if unverified => device.confirm_user_unverified(user)?,
                number => device.confirm_user(user, number)?,
            };
            confirmed
                .last()
                .map_or(Reply::Nothing, |last| last.id.into())
        }
        Command::SetAdmin { user, admin } => {
            device.set_admin(device.find_user(&user)?, admin)?.into()
        }
        Command::LimitCircleCreators { limited } => device.limit_circle_creators(limited)?.into(),
        Command::SetCircleCreator { user, allowed } => device
            .set_circle_creator(device.find_user(&user)?, allowed)?
            .into(),
        Command::RequireConsent { above } => device.require_consent(above)?.into(),
        Command::ConsentTo { proposal } => device.consent_to(Position(proposal))?.into(),
        Command::RetractProposal { proposal } => {
            device.retract_proposal(Position(proposal))?.into()
        }
        Command::UpgradeStore => Reply::Flag(device.upgrade_store()?),
        Command::RestartStore { destroy } => device.restart_store_with(Allow { destroy })?.into(),
        Command::Restart { audience, source } => {
            let source = source.map(|it| parse(&it)).transpose()?;
            device
                .restart(device.find_audience(&audience)?, source)?
                .into()
        }
        Command::EndRestart => device.end_restart()?.into(),
        Command::ConfirmMembers { audience } => device
            .confirm_members(device.find_audience(&audience)?)?
            .into(),
        Command::AskRestartStatus => device.ask_restart_status().map(|()| Reply::Nothing)?,
        Command::PassFor { user } => {
            Reply::Id(device.pass_for(device.find_user(&user)?).to_string())
        }
        Command::EnterWith { pass } => {
            let entered = device.enter_with(&pass.parse().map_err(circlestore::Error::from)?)?;
            entered
                .last()
                .map_or(Reply::Nothing, |(_, id)| (*id).into())
        }
        Command::RenameCircle { circle, name } => device
            .rename_circle(device.find_circle(&circle)?, &name)?
            .into(),
        Command::CloseCircle { circle } => {
            device.close_circle(device.find_circle(&circle)?)?.into()
        }
        Command::ReopenCircle { circle } => {
            device.reopen_circle(device.find_circle(&circle)?)?.into()
        }
        Command::CreateCircle { name } => Reply::Id(device.create_circle(&name)?.to_string()),
        Command::AddMembers {
            circle,
            users: names,
            manager,
        } => device
            .add_members(device.find_circle(&circle)?, &users(&names)?, manager)?
            .into(),
        Command::AddReadOnly {
            circle,
            users: names,
        } => device
            .add_read_only(device.find_circle(&circle)?, &users(&names)?)?
            .into(),
        Command::RemoveMembers {
            circle,
            users: names,
            destroy,
        } => device
            .remove_members_with(
                device.find_circle(&circle)?,
                &users(&names)?,
                Allow { destroy },
            )?
            .into(),
        Command::LeaveCircle { circle, destroy } => device
            .leave_circle_with(device.find_circle(&circle)?, Allow { destroy })?
            .into(),
        Command::Revoke {
            users: names,
            devices,
            keep,
            destroy,
        } => {
            if names.is_empty() && devices.is_empty() {
                return Err(Failure::bad_argument(
                    "a revocation must name a user or a device",
                ));
            }
            let ids = |ids: &[String]| {
                ids.iter()
                    .map(|id| parse(id))
                    .collect::<Result<Vec<_>, _>>()
            };
            device
                .revoke_with(
                    &users(&names)?,
                    &ids(&devices)?,
                    &ids(&keep)?,
                    Allow { destroy },
                )?
                .into()
        }
        Command::TrustKeeper { user, trusted } => device
            .trust_keeper(device.find_user(&user)?, trusted)?
            .into(),
        Command::Reset { audience, destroy } => device
            .reset_with(device.find_audience(&audience)?, Allow { destroy })?
            .into(),
        Command::RestoreVoidedRows { audience } => device
            .restore_voided_rows(device.find_audience(&audience)?)?
            .into(),
        Command::DismissVoidedRows { audience } => {
            Reply::Flag(device.dismiss_voided_rows(device.find_audience(&audience)?)?)
        }
        Command::Feed { name, after, limit } => {
            let query = FeedQuery {
                after: after.as_deref().map(parse_cursor).transpose()?,
                limit: limit.map(|it| it as usize),
            };
            Reply::FeedPage(device.feed(&name, query)?.into())
        }
        Command::AckFeed { name, cursor } => device
            .ack_feed(&name, parse_cursor(&cursor)?)
            .map(|()| Reply::Nothing)?,
        Command::SetFeedBound { name, bound } => device
            .set_feed_bound(&name, bound)
            .map(|()| Reply::Nothing)?,
        Command::DropFeed { name } => Reply::Flag(device.drop_feed(&name)?),
        #[cfg(feature = "native")]
        Command::Export { file } => Reply::Position(device.export(&file)?.0),
        Command::ExportBytes => Reply::Bytes(export_in_memory(device)?),
        Command::AcceptHandover { id } => device.accept_handover(parse(&id)?)?.into(),
        Command::DismissHandover { id } => device.dismiss_handover(parse(&id)?)?.into(),
        Command::ForbidHandovers { users, devices } => {
            let find = |it: &String| {
                device
                    .find_user(it)
                    .or_else(|_| device.find_former_user(it))
            };
            let users = users.iter().map(find).collect::<Result<Vec<_>, _>>()?;
            let devices = devices.iter().map(|id| parse(id));
            let devices = devices.collect::<Result<Vec<_>, _>>()?;
            (device.forbid_handovers(&users, &devices)).map(|()| Reply::Nothing)?
        }
        Command::Retry { id } => device.retry(parse(&id)?)?.into(),
        Command::Dismiss { id } => Reply::Flag(device.dismiss(parse(&id)?)?),
        Command::Execute { .. }
        | Command::Begin { .. }
        | Command::Step { .. }
        | Command::Commit
        | Command::Rollback
        | Command::StepArchiveJob { .. }
        | Command::EndArchiveJob { .. }
        | Command::File(_)
        | Command::OutboxItem { .. }
        | Command::Watch { .. }
        | Command::Unwatch { .. } => unreachable!("the session runs these itself"),
    })
}

fn export_in_memory(device: &Device) -> circlestore::Result<Vec<u8>> {
    let mut plain = rusqlite::Connection::open_in_memory()?;
    device.export_into(&mut plain)?;
    Ok(plain.serialize(rusqlite::MAIN_DB)?.to_vec())
}

fn parse_cursor(text: &str) -> circlestore::Result<FeedCursor> {
    Ok(text.parse()?)
}

fn parse<Id: FromStr<Err: Display>>(text: &str) -> Result<Id, Failure> {
    text.parse()
        .map_err(|error| Failure::bad_argument(format_args!("{text:?}: {error}")))
}

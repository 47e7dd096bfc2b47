//! The calls that never wait for the network. Each is one command.

use std::time::Duration;

use circlestore::Value;
use circlestore_bindings::{Command, Invitation, Rows, Undone, UserDevice};

use crate::{
    device::Core, error::Result, records::Status, transaction::CoreTransaction, watch::CoreWatch,
};

#[uniffi::export]
impl Core {
    /// Reads the confirmed rows, with this device's undecided writes on top.
    pub async fn query_values(&self, sql: String, parameters: Vec<Value>) -> Result<Rows> {
        self.queue.run(Command::Query { sql, parameters }).await
    }

    /// Runs one or more statements as one write, which is durable on this device when the call
    /// returns.
    pub async fn execute_values(&self, sql: String, parameters: Vec<Value>) -> Result<Rows> {
        self.queue
            .run(Command::Execute {
                sql,
                parameters,
                followed: false,
            })
            .await
    }

    /// Starts a live query.
    pub async fn watch_values(&self, sql: String, parameters: Vec<Value>) -> Result<CoreWatch> {
        CoreWatch::start(
            self.queue.clone(),
            self.listeners.watches.clone(),
            sql,
            parameters,
        )
        .await
    }

    /// Opens a transaction. A `strict` one loses if any row that it updates or deletes has changed
    /// meanwhile.
    pub async fn begin(&self, strict: bool) -> Result<CoreTransaction> {
        CoreTransaction::begin(&self.queue, strict).await
    }

    /// The rows of `circlestore_conflicts`: what lost or was set aside and is not resolved yet,
    /// oldest first.
    pub async fn conflict_values(&self) -> Result<Rows> {
        let sql = "SELECT * FROM circlestore_conflicts ORDER BY position, audience DESC, ordinal";
        self.query_values(sql.into(), Vec::new()).await
    }

    /// The rows of `circlestore_outbox`: this device's writes and membership changes, oldest first.
    pub async fn outbox_values(&self) -> Result<Rows> {
        self.query_values("SELECT * FROM circlestore_outbox".into(), Vec::new())
            .await
    }

    /// Moves a row and its descendants to another audience. `key` is its primary key without the
    /// audience.
    pub async fn move_row_values(
        &self,
        table: String,
        key: Vec<Value>,
        source: String,
        destination: String,
    ) -> Result<String> {
        self.queue
            .run(Command::MoveRow {
                table,
                key,
                from: source,
                to: destination,
            })
            .await
    }

    /// Makes the lost changes of `write` again and puts back the rows that it set aside. Returns
    /// the outbox id. With `onto_present_rows` it reaches whichever rows have its keys now.
    #[uniffi::method(default(audience = None, onto_present_rows = false))]
    pub async fn restore_conflicts(
        &self,
        write: String,
        audience: Option<String>,
        onto_present_rows: bool,
    ) -> Result<String> {
        self.queue
            .run(Command::RestoreConflicts {
                write,
                audience,
                onto_present_rows,
            })
            .await
    }

    /// Brings back what `write` deleted in the last week, with its cascades and its nulled references.
    /// With `onto_present_rows`, whichever row has a deleted one's key gets its children and references.
    #[uniffi::method(default(audience = None, onto_present_rows = false))]
    pub async fn undo_delete(
        &self,
        write: String,
        audience: Option<String>,
        onto_present_rows: bool,
    ) -> Result<Undone> {
        self.queue
            .run(Command::UndoDelete {
                write,
                audience,
                onto_present_rows,
            })
            .await
    }

    /// Takes the conflicts of `write` away for every reader. Returns the outbox id.
    #[uniffi::method(default(audience = None))]
    pub async fn dismiss_conflicts(
        &self,
        write: String,
        audience: Option<String>,
    ) -> Result<String> {
        self.queue
            .run(Command::DismissConflicts { write, audience })
            .await
    }

    /// Queues a change to the schema, and returns its outbox id. Only an admin may. Dropping a
    /// table that can hold circles' rows, or a column of one, fails with `WouldDestroy` without
    /// `destroy`. So does a constraint that such rows could break, without that or `set_aside`.
    #[uniffi::method(default(destroy = false, set_aside = false))]
    pub async fn migrate(&self, ddl: String, destroy: bool, set_aside: bool) -> Result<String> {
        self.queue
            .run(Command::Migrate {
                ddl,
                destroy,
                set_aside,
            })
            .await
    }

    /// Creates, alters or drops this device's `local__` tables and `search__` indexes, all or none.
    pub async fn declare_local(&self, ddl: String) -> Result<()> {
        self.queue.run(Command::DeclareLocal { ddl }).await
    }

    /// Makes a code for a new user. It works once it is saved, and by default for a week. Only an
    /// admin may. With the `external_id` of an invite that has ended unused, she keeps its user id.
    #[uniffi::method(default(admin = false, valid_for = None, external_id = None))]
    pub async fn invite(
        &self,
        name: String,
        admin: bool,
        valid_for: Option<Duration>,
        external_id: Option<String>,
    ) -> Result<Invitation> {
        self.queue
            .run(Command::Invite {
                name,
                admin,
                valid_for_ms: valid_for.map(milliseconds),
                external_id,
            })
            .await
    }

    /// Makes a code for another device of this user.
    #[uniffi::method(default(valid_for = None))]
    pub async fn link(&self, valid_for: Option<Duration>) -> Result<Invitation> {
        self.queue
            .run(Command::Link {
                valid_for_ms: valid_for.map(milliseconds),
            })
            .await
    }

    /// This user's devices, this one included, oldest first.
    pub async fn devices(&self) -> Result<Vec<UserDevice>> {
        self.queue.run(Command::Devices).await
    }

    /// Creates a circle, which this user manages and can write to at once, and returns the circle's
    /// id.
    pub async fn create_circle(&self, name: String) -> Result<String> {
        self.queue.run(Command::CreateCircle { name }).await
    }

    /// Adds users, who get the circle's whole history. Returns the outbox id.
    #[uniffi::method(default(manager = false))]
    pub async fn add_members(
        &self,
        circle: String,
        users: Vec<String>,
        manager: bool,
    ) -> Result<String> {
        self.queue
            .run(Command::AddMembers {
                circle,
                users,
                manager,
            })
            .await
    }

    /// Adds users who may read but not write, or takes that right from members. Returns the outbox
    /// id.
    pub async fn add_read_only(&self, circle: String, users: Vec<String>) -> Result<String> {
        self.queue.run(Command::AddReadOnly { circle, users }).await
    }

    /// Removes users from a circle. Its managers may, and any admin. Returns the outbox id.
    /// Taking the last member fails with `WouldDestroy` without `destroy`.
    #[uniffi::method(default(destroy = false))]
    pub async fn remove_members(
        &self,
        circle: String,
        users: Vec<String>,
        destroy: bool,
    ) -> Result<String> {
        self.queue
            .run(Command::RemoveMembers {
                circle,
                users,
                destroy,
            })
            .await
    }

    /// Leaves a circle, with all of this user's devices. Returns the outbox id.
    /// The last member gets `WouldDestroy` without `destroy`.
    #[uniffi::method(default(destroy = false))]
    pub async fn leave_circle(&self, circle: String, destroy: bool) -> Result<String> {
        self.queue
            .run(Command::LeaveCircle { circle, destroy })
            .await
    }

    /// Ends users and devices in one change. An admin may end any, and every user their own.
    /// One that would take a circle's last keys only suspends, and the outbox item's content lists those devices under `suspended`.
    /// An admin who needs no consent makes it final with `destroy`, and `empties` then lists the circles that have no member left.
    /// It also ends what descends from those devices, other than through those in `keep`, and lists that under `descendants`.
    #[uniffi::method(default(users = [], devices = [], keep = [], destroy = false))]
    pub async fn revoke(
        &self,
        users: Vec<String>,
        devices: Vec<String>,
        keep: Vec<String>,
        destroy: bool,
    ) -> Result<String> {
        self.queue
            .run(Command::Revoke {
                users,
                devices,
                keep,
                destroy,
            })
            .await
    }

    /// Makes a code for a user who has lost every device. Using it revokes her old ones. Only an
    /// admin may. For a circle's last member it fails with `WouldDestroy` without `destroy`.
    #[uniffi::method(default(valid_for = None, destroy = false))]
    pub async fn invite_replacement(
        &self,
        user: String,
        valid_for: Option<Duration>,
        destroy: bool,
    ) -> Result<Invitation> {
        self.queue
            .run(Command::InviteReplacement {
                user,
                destroy,
                valid_for_ms: valid_for.map(milliseconds),
            })
            .await
    }

    /// Makes a code to print, which enrols a device of this user even after all her others are
    /// revoked.
    pub async fn paper_key(&self) -> Result<Invitation> {
        self.queue.run(Command::PaperKey).await
    }

    /// Names a custodian, who reads every circle, and makes her paper key. Only before the first
    /// invite or circle.
    pub async fn name_custodian(&self, name: String) -> Result<Invitation> {
        self.queue.run(Command::NameCustodian { name }).await
    }

    /// Confirms a user's new keys in the circles that this user manages, and as an admin in the store. Returns the last
    /// outbox id. It needs the safety number that she reads out, or else `unverified`.
    #[uniffi::method(default(safety_number = None, unverified = false))]
    pub async fn confirm_user(
        &self,
        user: String,
        safety_number: Option<String>,
        unverified: bool,
    ) -> Result<String> {
        self.queue
            .run(Command::ConfirmUser {
                user,
                safety_number,
                unverified,
            })
            .await
    }

    /// Appoints a user as an admin, or stands her down. Only an admin may.
    #[uniffi::method(default(admin = true))]
    pub async fn set_admin(&self, user: String, admin: bool) -> Result<String> {
        self.queue.run(Command::SetAdmin { user, admin }).await
    }

    /// Keeps the creating of circles to admins and those whom they allow, as in a new store, or lets everyone.
    #[uniffi::method(default(limited = true))]
    pub async fn limit_circle_creators(&self, limited: bool) -> Result<String> {
        self.queue
            .run(Command::LimitCircleCreators { limited })
            .await
    }

    /// Lets a user create circles while the store limits who may, or stops her.
    #[uniffi::method(default(allowed = true))]
    pub async fn set_circle_creator(&self, user: String, allowed: bool) -> Result<String> {
        self.queue
            .run(Command::SetCircleCreator { user, allowed })
            .await
    }

    /// Requires a second admin's consent for changing the admins, and for revoking more than
    /// `above` users.
    pub async fn require_consent(&self, above: Option<u32>) -> Result<String> {
        self.queue.run(Command::RequireConsent { above }).await
    }

    /// Makes the change that another admin has proposed, by its id in `circlestore_proposals`.
    pub async fn consent_to(&self, proposal: u64) -> Result<String> {
        self.queue.run(Command::ConsentTo { proposal }).await
    }

    /// Takes back one of this user's proposals. Any admin may end a suspension so, which reinstates.
    pub async fn retract_proposal(&self, proposal: u64) -> Result<String> {
        self.queue.run(Command::RetractProposal { proposal }).await
    }

    /// Gives a circle that this user manages another name.
    pub async fn rename_circle(&self, circle: String, name: String) -> Result<String> {
        self.queue.run(Command::RenameCircle { circle, name }).await
    }

    /// Stops all writes to a circle that this user manages. Its members go on reading it.
    pub async fn close_circle(&self, circle: String) -> Result<String> {
        self.queue.run(Command::CloseCircle { circle }).await
    }

    /// Whether the store has an earlier format than this library's. If so, the device raises it when it next
    /// syncs, as it would without this call.
    pub async fn upgrade_store(&self) -> Result<bool> {
        self.queue.run(Command::UpgradeStore).await
    }

    /// After a relay has lost the end of its log: resumes the store from the furthest device of an admin or a keeper.
    /// Only an admin may. Without `destroy` it gives up no write that a connected device has read.
    #[uniffi::method(default(destroy = false))]
    pub async fn restart_store(&self, destroy: bool) -> Result<String> {
        self.queue.run(Command::RestartStore { destroy }).await
    }

    /// Resumes `store` or a circle from one device's rows, or else the best. That takes an admin or a manager.
    #[uniffi::method(default(source = None))]
    pub async fn restart(&self, audience: String, source: Option<String>) -> Result<String> {
        self.queue.run(Command::Restart { audience, source }).await
    }

    /// Accepts an audience's present members, after the log has lost a removal. `circlestore_restart` lists the newcomers.
    pub async fn confirm_members(&self, audience: String) -> Result<String> {
        self.queue.run(Command::ConfirmMembers { audience }).await
    }

    /// Makes the next sync bring `circlestore_restart` up to date. An admin is then told of all circles.
    pub async fn ask_restart_status(&self) -> Result<()> {
        self.queue.run(Command::AskRestartStatus).await
    }

    /// Resumes every circle that is still waiting for devices. Only an admin may.
    pub async fn end_restart(&self) -> Result<String> {
        self.queue.run(Command::EndRestart).await
    }

    /// The pass of an invited person whom this device adds to circles. Give it to her yourself.
    pub async fn pass_for(&self, user: String) -> Result<String> {
        self.queue.run(Command::PassFor { user }).await
    }

    /// Enters the circles that a manager put this user in before she joined. Gives the id of the
    /// last outbox item.
    pub async fn enter_with(&self, secret: String) -> Result<String> {
        self.queue.run(Command::EnterWith { pass: secret }).await
    }

    /// Lets a closed circle take writes again.
    pub async fn reopen_circle(&self, circle: String) -> Result<String> {
        self.queue.run(Command::ReopenCircle { circle }).await
    }

    /// Lets a user's devices publish the store's checkpoints, or stops them. Only an admin may.
    #[uniffi::method(default(trusted = true))]
    pub async fn trust_keeper(&self, user: String, trusted: bool) -> Result<String> {
        self.queue.run(Command::TrustKeeper { user, trusted }).await
    }

    /// The last resort after `BadKey`: gives up the audience's epochs whose keys this device lacks.
    /// If there are any, it fails with `WouldDestroy` without `destroy`.
    #[uniffi::method(default(destroy = false))]
    pub async fn reset(&self, audience: String, destroy: bool) -> Result<String> {
        self.queue.run(Command::Reset { audience, destroy }).await
    }

    /// Writes an audience's rows in `circlestore_voided_rows` back into their tables.
    pub async fn restore_voided_rows(&self, audience: String) -> Result<Undone> {
        self.queue
            .run(Command::RestoreVoidedRows { audience })
            .await
    }

    /// Erases them from this device. Returns whether there were any.
    pub async fn dismiss_voided_rows(&self, audience: String) -> Result<bool> {
        self.queue
            .run(Command::DismissVoidedRows { audience })
            .await
    }

    /// Makes a write that `circlestore_handovers` lists, in its author's name. It takes a manager, or an admin for the store.
    pub async fn accept_handover(&self, id: String) -> Result<String> {
        self.queue.run(Command::AcceptHandover { id }).await
    }

    /// Turns a hand-over down for everyone who has it.
    pub async fn dismiss_handover(&self, id: String) -> Result<String> {
        self.queue.run(Command::DismissHandover { id }).await
    }

    /// Has relays take no hand-overs from these users' or these devices while they are revoked. Call it before revoking a stolen phone.
    #[uniffi::method(default(users = [], devices = []))]
    pub async fn forbid_handovers(&self, users: Vec<String>, devices: Vec<String>) -> Result<()> {
        self.queue
            .run(Command::ForbidHandovers { users, devices })
            .await
    }

    /// Makes a rejected write again, once this user has the right back. Returns the new write, which takes its place in the outbox.
    pub async fn retry(&self, id: String) -> Result<String> {
        self.queue.run(Command::Retry { id }).await
    }

    /// Takes a finished item out of the outbox. Returns whether there was one.
    pub async fn dismiss(&self, id: String) -> Result<bool> {
        self.queue.run(Command::Dismiss { id }).await
    }

    /// Where this device stands, read with no network.
    pub async fn status(&self) -> Result<Status> {
        self.queue.run(Command::Status).await
    }

    /// Writes all that the device shows to a new SQLite file, which is not encrypted. Returns its
    /// position.
    pub async fn export_to(&self, file: String) -> Result<u64> {
        self.queue.run(Command::Export { file: file.into() }).await
    }

    /// The file that an export would write, in memory.
    pub async fn export_bytes(&self) -> Result<Vec<u8>> {
        self.queue.run(Command::ExportBytes).await
    }

    /// A time, in milliseconds since 1970, by which this device had all that a relay had saved, if it ever has.
    pub async fn synced_at(&self) -> Result<Option<u64>> {
        self.queue.run(Command::SyncedAt).await
    }

    /// The relays that this device tries, in turn.
    pub async fn relays(&self) -> Result<Vec<String>> {
        self.queue.run(Command::Relays).await
    }

    /// Replaces the relays, from the next time that the device goes online.
    pub async fn set_relays(&self, relays: Vec<String>) -> Result<()> {
        self.queue.run(Command::SetRelays { relays }).await
    }
}

fn milliseconds(duration: Duration) -> u64 {
    duration.as_millis().try_into().unwrap_or(u64::MAX)
}

//! What the service decides once it knows who has logged in. Its state is in local tables of its device, so the
//! folder's key encrypts it, and each change is on disk before it is answered.

use std::time::Duration;

use circlestore::{
    Code, Device, Error, SystemEntropy, Transaction, Value,
    sign_in::{
        SignInRefusal,
        wire::{Answer, ApprovedCode, Nonce, slot_for},
    },
};
use jsonwebtoken::get_current_timestamp;

use super::provider::{LONGEST_USE_S, Login};
use crate::{CommandFailure, Result, directory::InDoubt};

/// An approval sets a sign-in's `sealed`, and its `code` to that code's id.
/// `used_token` is a hash of the latest token that got a code, and `is_answered` ends with the next login.
const TABLES: &str = "
  CREATE TABLE IF NOT EXISTS local__held_invite (user TEXT PRIMARY KEY, id TEXT NOT NULL, code TEXT NOT NULL) WITHOUT ROWID;
  CREATE TABLE IF NOT EXISTS local__in_doubt (user TEXT PRIMARY KEY, at INTEGER NOT NULL) WITHOUT ROWID;
  CREATE TABLE IF NOT EXISTS local__sign_in (
    user TEXT NOT NULL, slot TEXT NOT NULL, kept_until INTEGER NOT NULL, code TEXT, sealed TEXT, used_token BLOB,
    is_answered INTEGER NOT NULL DEFAULT FALSE, PRIMARY KEY (user, slot)) WITHOUT ROWID";

/// The most sign-ins of one user that are remembered while they wait for approval.
const WAITING: i64 = 8;
const SYNC_PATIENCE: Duration = Duration::from_secs(10);

type Decision = Result<Answer, SignInRefusal>;

pub struct Desk {
    device: Device,
}

impl Desk {
    pub fn open(device: Device) -> Result<Self> {
        let desk = Self { device };
        desk.require_its_place()?;
        desk.device.declare_local(TABLES)?;
        Ok(desk)
    }

    /// Fails if the service's user has gained rights, or has been revoked. A revoked service keeps no invite.
    pub fn require_its_place(&self) -> Result<()> {
        if self.device.status()?.revoked {
            (self.device).declare_local("DROP TABLE IF EXISTS local__held_invite")?;
            return Err(Error::from(circlestore_protocol::Rejection::AccessLost).into());
        }
        let sql =
            "SELECT 1 FROM circlestore_users WHERE id = circlestore_user() AND (admin OR custodian)
                   UNION ALL SELECT 1 FROM circlestore_circles";
        match self.device.query(sql, &[])?.rows.is_empty() {
            true => Ok(()),
            false => Err(CommandFailure::ServiceHasRights),
        }
    }

    /// Gives these users' invites to nobody, until a later list lacks them.
    pub fn withhold(&self, InDoubt { users, at }: &InDoubt) -> Result<()> {
        let values = [(*at).into(), serde_json::json!(users).to_string().into()];
        self.device.transaction(|sql| {
            sql.execute("DELETE FROM local__in_doubt WHERE at < ?", &values[..1])?;
            sql.execute(
                "INSERT OR IGNORE INTO local__in_doubt SELECT value, ? FROM json_each(?)",
                &values,
            )
        })?;
        Ok(())
    }

    pub fn withheld(&self) -> Result<usize> {
        let sql = "SELECT 1 FROM local__in_doubt JOIN local__held_invite USING (user)";
        Ok(self.device.query(sql, &[])?.rows.len())
    }

    /// Keeps the unused invites among these that are for someone with a staff id, and returns how many there are.
    pub fn hold(&self, codes: &[Code]) -> Result<usize> {
        let owner =
            "SELECT user FROM circlestore_codes WHERE id = ? AND kind = 'invite' AND NOT admin";
        let has_an_id = "SELECT 1 FROM circlestore_people WHERE id = ? AND external_id IS NOT NULL";
        let codes = Vec::from_iter(codes.iter().map(|it| (it.id().to_string(), it.to_string())));
        let mut held = 0;
        // A running service needs the database between these.
        for some in codes.chunks(1000) {
            self.device.transaction(|sql| {
                for (id, code) in some {
                    if let Some([user]) = row(sql, owner, &[id.as_str().into()])?
                        && row::<1>(sql, has_an_id, std::slice::from_ref(&user))?.is_some()
                    {
                        let values = [user, id.as_str().into(), code.as_str().into()];
                        sql.execute("REPLACE INTO local__held_invite VALUES (?, ?, ?)", &values)?;
                        held += 1;
                    }
                }
                Ok(())
            })?;
        }
        self.forget_the_past()?;
        Ok(held)
    }

    /// How many people with a staff id have an unused invite that is not held.
    pub fn lacking_invites(&self) -> Result<usize> {
        let sql = "SELECT 1 FROM circlestore_people AS person WHERE state = 'invited' AND external_id IS NOT NULL AND NOT EXISTS
                     (SELECT 1 FROM local__held_invite AS held JOIN circlestore_codes USING (id) WHERE held.user = person.id)";
        Ok(self.device.query(sql, &[])?.rows.len())
    }

    /// A used invite still opens the keys that were wrapped for it, so it must not stay. One that has ended with its
    /// maker's device stays for as long as that can be reinstated.
    pub fn forget_the_past(&self) -> Result<()> {
        let now = get_current_timestamp().cast_signed();
        let ended =
            "DELETE FROM local__held_invite WHERE id NOT IN (SELECT id FROM circlestore_codes)
                       AND user IN (SELECT id FROM circlestore_people)
                       AND id NOT IN (SELECT atom FROM circlestore_proposals, json_tree(content) WHERE atom IS NOT NULL)";
        self.device.transaction(|sql| {
            sql.execute(ended, &[])?;
            sql.execute(
                "DELETE FROM local__sign_in WHERE kept_until < ?",
                &[now.into()],
            )
        })?;
        Ok(())
    }

    /// Answers a new device whose token is good.
    pub fn join(&self, login: &Login, nonce: &Nonce, lost: bool) -> Result<Answer> {
        // The answer must follow whatever an admin or the user's other device has just had saved.
        self.device.sync(Some(SYNC_PATIENCE))?;
        let decided = (self.device).transaction(|sql| decide(sql, login, nonce, lost))?;
        Ok(decided.value?)
    }

    /// Keeps an approval for the device that waits under this ticket. Without a code, it only says whether one does.
    pub fn approve(&self, ticket: &str, user: &str, code: Option<ApprovedCode>) -> Result<Answer> {
        let mut values = vec![user.into(), slot_for(ticket).into()];
        let is_waiting = "user = ?1 AND slot = ?2 AND (NOT is_answered OR code IN (SELECT id FROM circlestore_codes))";
        // Anyone may ask this, so it comes before any write.
        let sql = format!("SELECT 1 FROM local__sign_in WHERE {is_waiting}");
        let mut found = self.device.query(&sql, &values)?;
        if let Some(ApprovedCode { id, sealed }) = code.filter(|_| !found.rows.is_empty()) {
            values.extend([id.into(), sealed.into()]);
            let sql = format!(
                "UPDATE local__sign_in SET code = ?3, sealed = ?4, is_answered = FALSE WHERE {is_waiting} RETURNING 1"
            );
            found = self.device.execute(&sql, &values)?.value;
        }
        match found.rows.is_empty() {
            true => Err(SignInRefusal::NoRequest.into()),
            false => Ok(Answer::Noted {}),
        }
    }
}

/// A refusal is committed too, since it may leave a request for approval.
fn decide(
    sql: &mut Transaction,
    login: &Login,
    nonce: &Nonce,
    lost: bool,
) -> Result<Decision, Error> {
    let person =
        "SELECT id, state FROM circlestore_people WHERE external_id = ? ORDER BY state = 'former'";
    let Some([user, state]) = row(sql, person, &[login.staff_id.as_str().into()])? else {
        return Ok(Err(SignInRefusal::UnknownStaffId));
    };
    let key = [user.clone(), nonce.slot().into()];
    let token = Value::Blob(login.token_hash.as_bytes().into());
    match state.as_text() {
        Some("invited") => return give_invite(sql, &key, token, nonce),
        Some("lapsed") => return Ok(Err(SignInRefusal::NoInvite)),
        // The roster does not tell a leaver from someone whose only phone was revoked. An admin can.
        Some("former") if !lost => return Ok(Err(SignInRefusal::Removed)),
        _ if !lost && is_suspended(sql, user)? => return Ok(Err(SignInRefusal::Suspended)),
        _ => {}
    }

    remember(sql, &key)?;
    let noted = "SELECT sealed, used_token, EXISTS (SELECT 1 FROM circlestore_codes WHERE id = code AND user = ?1)
                 FROM local__sign_in WHERE user = ?1 AND slot = ?2";
    match row(sql, noted, &key)? {
        // An approval counts once its code is in the log.
        Some([Value::Text(sealed), _, Value::Integer(1)]) => {
            note_answer(sql, &key, token).map(|()| Ok(Answer::Approved(sealed)))
        }
        Some([_, used, _]) if used == token => Ok(Err(SignInRefusal::Replayed)),
        // The device may never have got in with an earlier code, so a new login makes it wait again.
        _ => {
            sql.execute(
                "UPDATE local__sign_in SET is_answered = FALSE WHERE user = ? AND slot = ?",
                &key,
            )?;
            Ok(Err(SignInRefusal::ApprovalNeeded))
        }
    }
}

/// Until the invite is used, it is given again, since an answer may have been lost. Only that device can open it.
fn give_invite(
    sql: &mut Transaction,
    key: &[Value; 2],
    token: Value,
    nonce: &Nonce,
) -> Result<Decision, Error> {
    let held = "SELECT code FROM local__held_invite AS held JOIN circlestore_codes USING (id)
                WHERE held.user = ? AND held.user NOT IN (SELECT user FROM local__in_doubt)";
    let Some([Value::Text(code)]) = row(sql, held, &key[..1])? else {
        return Ok(Err(SignInRefusal::NoInvite));
    };
    remember(sql, key)?;
    note_answer(sql, key, token)?;
    Ok(Ok(Answer::Invite(
        nonce.seal(&code.parse()?, &SystemEntropy),
    )))
}

fn note_answer(
    sql: &mut Transaction,
    [user, slot]: &[Value; 2],
    token: Value,
) -> Result<(), Error> {
    let note = "UPDATE local__sign_in SET is_answered = TRUE, used_token = ?3 WHERE user = ?1 AND slot = ?2";
    (sql.execute(note, &[user.clone(), slot.clone(), token])).map(drop)
}

/// Keeps a sign-in for as long as its token could come again.
fn remember(sql: &mut Transaction, [user, slot]: &[Value; 2]) -> Result<(), Error> {
    let until = (get_current_timestamp() + LONGEST_USE_S).cast_signed();
    sql.execute(
        "INSERT INTO local__sign_in (user, slot, kept_until) VALUES (?1, ?2, ?3) ON CONFLICT DO UPDATE SET kept_until = ?3",
        &[user.clone(), slot.clone(), until.into()],
    )?;
    let surplus = "DELETE FROM local__sign_in WHERE user = ?1 AND slot IN (SELECT slot FROM local__sign_in
                     WHERE user = ?1 AND slot != ?2 AND code IS NULL AND used_token IS NULL ORDER BY kept_until DESC LIMIT -1 OFFSET ?3)";
    let values = [user.clone(), slot.clone(), (WAITING - 1).into()];
    sql.execute(surplus, &values).map(drop)
}

/// Whether she has nothing but suspended devices and paper keys. `circlestore_devices` leaves those out.
fn is_suspended(sql: &mut Transaction, user: Value) -> Result<bool, Error> {
    let all = "WITH suspended AS (SELECT value FROM circlestore_proposals, json_each(content, '$.suspended'))
               SELECT 1 WHERE EXISTS (SELECT 1 FROM suspended) AND NOT EXISTS (SELECT 1 FROM circlestore_devices WHERE user = ?1)
                 AND NOT EXISTS (SELECT 1 FROM circlestore_codes WHERE user = ?1 AND kind = 'paper' AND id NOT IN suspended)";
    Ok(row::<1>(sql, all, &[user])?.is_some())
}

fn row<const N: usize>(
    sql: &mut Transaction,
    query: &str,
    values: &[Value],
) -> Result<Option<[Value; N]>, Error> {
    let first = sql.execute(query, values)?.rows.into_iter().next();
    Ok(first.map(|it| it.try_into().expect("the query has that many columns")))
}

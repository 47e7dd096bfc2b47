//! `invite`, `link`, `paper-key`, `revoke`, `users` and `devices`: who is in the store.

use std::time::Duration;

use circlestore::{
    Allow, Code, CodeKind, Device, DeviceId, DraftCode, Invitation, ItemState, UserDevice, UserId,
    WriteId,
};
use serde_json::json;

use crate::{
    CommandFailure, Output, Result,
    circle::Names,
    output::{counted, printable},
    progress,
};

pub fn invite(
    device: &Device,
    name: &str,
    external_id: Option<&str>,
    admin: bool,
    valid_for: Duration,
    output: Output,
) -> Result<()> {
    if external_id.is_some() {
        // Whether the id is taken, or its invite has expired, depends on the log.
        sync_what_it_can(device)?;
    }
    let invite = || match external_id {
        Some(id) => device.invite_with_id(name, id, valid_for),
        None => device.invite(name, admin, valid_for),
    };
    hand_over(device, invite, output)
}

pub fn link(device: &Device, valid_for: Duration, output: Output) -> Result<()> {
    hand_over(device, || device.link(valid_for), output)
}

pub fn replace(
    device: &Device,
    user: &str,
    valid_for: Duration,
    destroy: bool,
    output: Output,
) -> Result<()> {
    hand_over(
        device,
        || {
            device.invite_replacement_with(
                device.find_former_user(user)?,
                valid_for,
                Allow { destroy },
            )
        },
        output,
    )?;
    output.hint(
        "Her old devices work until it is used. If one may be stolen: circlestore revoke --device ID\n\
         The managers of her circles then take her back with: circlestore circle confirm USER --safety-number NUMBER",
 );
    Ok(())
}

/// A paper key counts as a way into its user's circles from the moment that it is in the log. So it is
/// printed before it is queued, and nothing that ends the command can leave one that nobody has.
pub fn paper_key(device: &Device, custodian: Option<String>, output: Output) -> Result<()> {
    sync_what_it_can(device)?;
    let draft = match custodian {
        Some(name) => device.draft_custodian(&name)?,
        None => (device.check_paper_key()).and_then(|()| device.draft_paper_key())?,
    };
    print_code(draft.code(), output)?;
    save_printed_code(device, draft)?;
    let sql = "SELECT coalesce(name, id) FROM circlestore_circles WHERE error = 'BadKey'";
    for row in device.query(sql, &[])?.rows {
        output.hint(format_args!(
            "It opens the circle {} only once this device has been sent that circle's key, and has synced.",
            printable(row[0].as_text().unwrap_or_default())
        ));
    }
    Ok(())
}

/// Any other code is printed only if it will work. It expires by itself, and keeps no circle alive.
fn hand_over(
    device: &Device,
    make: impl FnOnce() -> circlestore::Result<Invitation>,
    output: Output,
) -> Result<()> {
    let code = saved_code(device, make)?;
    print_code(&code, output).inspect_err(|_| {
        // The failure to report is that of printing. A later sync sends what this one cannot.
        if device.revoke(&[], &[code.id()]).is_ok() {
            let _ = progress::sync(device, None);
        }
    })
}

fn print_code(code: &Code, output: Output) -> Result<()> {
    output.reply(json!({ "code": code.to_string() }), code)?;
    let life = match code.kind {
        CodeKind::PaperKey => {
            "Print it and lock it away. It works once, at any time, for whoever has it."
        }
        CodeKind::Invite | CodeKind::Link | CodeKind::Replacement => {
            "It works once, and is a secret until then."
        }
    };
    output.hint(format_args!(
        "{life} On the new device: circlestore -C DIR join --expect {} CODE",
        code.kind
    ));
    Ok(())
}

/// Returns a code unless it will never work.
fn saved_code(
    device: &Device,
    make: impl FnOnce() -> circlestore::Result<Invitation>,
) -> Result<Code> {
    // Syncing first leaves nothing in the outbox when no relay answers.
    sync_what_it_can(device)?;
    let Invitation { code, id } = make()?;
    save_code(device, id).map(|()| code)
}

/// Queues and sends a code that is on stdout already.
pub fn save_printed_code(device: &Device, draft: DraftCode) -> Result<()> {
    let save = || save_code(device, device.queue_code(draft)?.id);
    save().map_err(|it| CommandFailure::AfterReply(it.into()))
}

/// Sends a code's item. One that stays in the outbox is logged by a later sync, so that is no failure.
pub fn save_code(device: &Device, id: WriteId) -> Result<()> {
    let synced = progress::sync(device, None);
    match device.outbox_item(id)?.map(|item| (item.state, item.error)) {
        Some((ItemState::Pending, _)) => {
            let why = synced.err().map(|it| format!(": {it}")).unwrap_or_default();
            eprintln!(
                "The code works only once this device has synced, which it has not yet{why}."
            );
            Ok(())
        }
        Some((_, Some(rejection))) => Err(CommandFailure::Rejected(rejection)),
        Some((_, None)) => Ok(()),
        None => Ok(synced?),
    }
}

/// Syncs, and does not fail for an audience that is waiting for its key, or for writes that the operator holds back.
pub fn sync_what_it_can(device: &Device) -> Result<()> {
    match progress::sync(device, None) {
        Err(error)
            if !matches!(
                error.name(),
                "BadKey" | "Unconfirmed" | "StoreFull" | "StoreSuspended"
            ) =>
        {
            Err(error.into())
        }
        Ok(()) | Err(_) => Ok(()),
    }
}

pub fn revoke(
    device: &Device,
    users: &[String],
    devices: &[DeviceId],
    keep: &[DeviceId],
    (destroy, no_handovers): (bool, bool),
    output: Output,
) -> Result<()> {
    // Someone who has no device left may still have a replacement code.
    let find = |name: &String| match device.find_user(name) {
        Err(circlestore::Error::UnknownUser(_)) => device.find_former_user(name),
        found => found,
    };
    let users = users.iter().map(find).collect::<Result<Vec<_>, _>>()?;
    let id = device.revoke_with(&users, devices, keep, Allow { destroy })?;
    if no_handovers {
        device.forbid_handovers(&users, devices)?;
    }
    let whom = [(users.len(), "user"), (devices.len(), "device")]
        .into_iter()
        .filter(|(count, _)| *count > 0);
    let whom: Vec<_> = whom.map(|(count, noun)| counted(count, noun)).collect();
    let (emptied, names) = (device.circles_emptied_by(id)?, Names::of(device)?);
    let mut text = format!(
        "Queued {id}: revoke {}. It takes effect on sync.",
        whom.join(" and ")
    );
    for circle in &emptied {
        let name = names.get((*circle).into());
        text += &match destroy {
            true => format!(
                "\nIt empties the circle {name}, which nobody can then read again unless this is taken back within the relay's retention."
            ),
            false => format!("\nIt would empty the circle {name}."),
        };
    }
    if !emptied.is_empty() {
        text += match destroy {
            true => {
                "\nWhere consent is required, it only suspends the devices until another admin gives hers."
            }
            false if device.can_suspend(&users, devices)? => {
                "\nSo it only suspends the devices: they are shut out, erase nothing, and can be reinstated."
            }
            false => {
                "\nSo it erases nothing, and will be rejected. Add a member first, or have another admin consent."
            }
        };
    }
    let descendants = device.descendants_revoked_by(id)?;
    let descendants: Vec<_> = descendants.iter().map(ToString::to_string).collect();
    if !descendants.is_empty() {
        text += &format!(
            "\nIt also ends the devices and paper keys that descend from them: {}.",
            descendants.join(", ")
        );
    }
    for device_id in devices {
        let sql = "SELECT id FROM circlestore_codes WHERE kind = 'paper' AND made_by = ?";
        for row in device.query(sql, &[device_id.to_string().into()])?.rows {
            let key = row[0].as_text().unwrap_or_default();
            if descendants.iter().any(|it| it == key) {
                continue;
            }
            text += &format!(
                "\nThe paper key {key} was made on {device_id} and stays. If its user has no device left, whoever uses it must be confirmed."
            );
        }
    }
    let invited = device.users_invited_by_revoked(id)?;
    text.extend(invited_users(device, &invited)?.map(|it| format!("\n{it}")));
    let emptied: Vec<_> = emptied.iter().map(ToString::to_string).collect();
    let mut reply = json!({ "id": id.to_string(), "empties": emptied, "descendants": descendants });
    if !invited.is_empty() {
        reply["invited"] = invited.iter().map(ToString::to_string).collect();
    }
    output.reply(reply, text)
}

/// What to tell an admin about the users whom revoked devices have let in, if there are any.
pub fn invited_users(device: &Device, users: &[UserId]) -> Result<Option<String>> {
    let names = first_few(users, |it| user_name(device, *it))?;
    Ok((!users.is_empty()).then(|| format!(
        "These users came in by codes from the revoked devices, and stay, the latest first: {names}. After a theft, revoke any whom you do not know."
    )))
}

/// What to say of the rights and places that revoked devices have given, for the revocations from the outbox's item
/// number `first` on.
pub fn granted_rights(device: &Device, first: &circlestore::Value) -> Result<Option<String>> {
    let sql = "SELECT value ->> 'user', value ->> 'right', value ->> 'audience'
               FROM circlestore_outbox, json_each(content, '$.granted')
               WHERE seq >= ? AND kind = 'revoke' AND state = 'applied'";
    let rows = device.query(sql, std::slice::from_ref(first))?.rows;
    if rows.is_empty() {
        return Ok(None);
    }
    let names = Names::of(device)?;
    let list = first_few(&rows, |row| {
        let [user, right, audience] = [0, 1, 2].map(|it| row[it].as_text().unwrap_or_default());
        let user = user
            .parse()
            .map_or(Ok(user.to_owned()), |it| user_name(device, it))?;
        let audience = audience
            .parse()
            .map_or(audience.to_owned(), |it| names.get(it).to_string());
        Ok(format!("{user} ({right} in {audience})"))
    })?;
    Ok(Some(format!(
        "The revoked devices gave these rights, which stay, the latest first: {list}. After a theft, take away any that the thief gave."
    )))
}

fn first_few<T>(items: &[T], describe: impl Fn(&T) -> Result<String>) -> Result<String> {
    const LISTED: usize = 20;
    let first = items.iter().take(LISTED).map(describe);
    let first = first.collect::<Result<Vec<_>>>()?.join(", ");
    Ok(match items.len().saturating_sub(LISTED) {
        0 => first,
        more => format!("{first}, and {more} more that `circlestore outbox --all` lists"),
    })
}

pub fn users(device: &Device, output: Output) -> Result<()> {
    let sql = "SELECT member.user AS id, member.name, role, group_concat(device.id, ' ') AS devices, safety_number
               FROM circlestore_members AS member
               JOIN circlestore_users AS user ON user.id = member.user
               LEFT JOIN circlestore_devices AS device ON device.user = member.user
               WHERE audience = 'store' GROUP BY member.user ORDER BY member.name, member.user";
    output.list("users", &device.query(sql, &[])?)
}

pub fn devices(device: &Device, output: Output) -> Result<()> {
    let sql = "SELECT id, iif(id = ?1, 'this', 'other') AS which, joined, linked_by FROM circlestore_devices
               WHERE user = ?2
               UNION ALL SELECT id, 'paper key', NULL, made_by FROM circlestore_codes WHERE user = ?2 AND kind = 'paper'
               ORDER BY joined NULLS LAST";
    let ids = [
        device.id().to_string().into(),
        device.user()?.to_string().into(),
    ];
    output.list("devices", &device.query(sql, &ids)?)
}

/// What to tell a user about a device that has begun to act for her.
pub fn device_added(UserDevice { id, linked_by, .. }: &UserDevice) -> String {
    let word = console::style("New device:").yellow().bold();
    let maker = linked_by
        .map(|maker| format!(", by a link or a paper key from {maker}"))
        .unwrap_or_default();
    format!(
        "{word} {id} now acts for you{maker}. If it is not yours: circlestore revoke --device {id}"
    )
}

pub fn find_users(device: &Device, names: &[String]) -> circlestore::Result<Vec<UserId>> {
    names.iter().map(|name| device.find_user(name)).collect()
}

/// Fit to print: the user's name, or their id where this device has none.
pub fn user_name(device: &Device, user: UserId) -> Result<String> {
    let found = device.query(
        "SELECT name FROM circlestore_users WHERE id = ?",
        &[user.to_string().into()],
    )?;
    let name = found.rows.first().and_then(|row| row[0].as_text());
    Ok(name.map_or_else(|| user.to_string(), printable))
}

//! `init`, `join` and `relays`: putting a device in a folder, and telling it where its store is.

use std::{io::IsTerminal, path::PathBuf};

use circlestore::{Code, CodeKind, Device, Error, ExpectedCode, NewStore, Options, Value};
use serde_json::json;

use crate::{
    CommandFailure, Output, Result,
    folder::FolderArguments,
    input, membership,
    output::{counted, printable},
    progress,
};

#[derive(clap::Args)]
pub struct Init {
    /// The store's relays
    #[arg(
        long = "relay",
        value_name = "URL",
        value_delimiter = ',',
        required = true
    )]
    relays: Vec<String>,
    /// SQLite DDL; any INSERT statements in it become the store's first rows
    #[arg(long, value_name = "FILE", required_unless_present_any = ["from", "no_tables"])]
    schema: Option<PathBuf>,
    /// Start with no tables, for an app whose migrations make them all
    #[arg(long, conflicts_with_all = ["schema", "from"])]
    no_tables: bool,
    /// An existing SQLite database, whose rows the store starts with. It is only read. Its schema
    /// becomes the store's, unless --schema gives another
    #[arg(long, value_name = "FILE")]
    from: Option<PathBuf>,
    /// Your name
    #[arg(long, value_name = "NAME")]
    user: String,
    /// The operator's token for creating stores, where the relay asks for one
    #[arg(long, env = "CIRCLESTORE_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// Name a custodian, who reads every circle and can refill an empty one, and print her paper
    /// key. This can only be done before anyone is invited
    #[arg(long, value_name = "NAME")]
    custodian: Option<String>,
}

#[derive(clap::Args)]
pub struct Join {
    /// From `invite`, `link` or `paper-key`; `-` reads it from stdin, which keeps it out of the
    /// list of processes
    code: String,
    /// Use these relays, and not those in the code
    #[arg(long = "relay", value_name = "URL", value_delimiter = ',')]
    relays: Vec<String>,
    /// Refuse a code of any other kind. Without it, all but an invite need a yes at a terminal, and a script refuses them
    #[arg(long, value_name = "KIND", env = "CIRCLESTORE_EXPECT")]
    expect: Option<Expect>,
    /// Also enter the circles that a manager put you in, with the pass that she gave you
    #[arg(long = "pass", value_name = "PASS")]
    passes: Vec<String>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Expect {
    /// You are new to the store
    Invite,
    /// You made the code on another device of yours
    Link,
    /// You printed the code, or hold the custodian's
    Paper,
    /// You have lost your devices, and asked an admin for the code
    Replacement,
}

pub fn init(
    folder: &FolderArguments,
    Init {
        relays,
        schema,
        no_tables: _,
        from,
        user,
        token,
        custodian,
    }: Init,
    output: Output,
) -> Result<()> {
    let new = NewStore {
        relays,
        schema: schema.map_or(Ok(String::new()), |it| input::schema(&it))?,
        user,
        token: token.map(|it| bare_token(&it).to_owned()),
    };
    let (path, options) = (&folder.path, folder.options()?);
    let device = match &from {
        Some(from) => {
            progress::copy(|report| Device::prepare_import(path, &new, from, options, report))?
        }
        None => Device::prepare_create(path, &new, options)?,
    };
    folder.remember()?;
    progress::sync(&device, None)?;
    let store = device.store();
    let mut text = format!(
        "Created the store {store}, with {} as its first admin.",
        printable(&new.user)
    );
    let mut json = json!({ "store": store.to_string() });
    // A store has one custodian, so her key is shown before it is queued.
    let mut unqueued = None;
    if let Some(name) = custodian {
        let code = unqueued.insert(device.draft_custodian(&name)?).code();
        json["custodian"] = code.to_string().into();
        text += &format!(
            "\nThis is the paper key of its custodian, {}. Whoever has it can read every circle, so print it, hand it over \
             and keep no copy:\n{code}",
            printable(&name)
        );
    }
    output.reply(json, text)?;
    if let Some(draft) = unqueued {
        membership::save_printed_code(&device, draft)?;
    }
    // A script's output may be kept in a log, where a key would be worse than none.
    if output.json || !console::Term::stdout().is_term() {
        output.hint("If you lose this device, the store has no admin. Print a way back in now: circlestore paper-key");
        return Ok(());
    }
    let paper = device.draft_paper_key()?;
    output.text(format_args!(
        "\nThis is your paper key. If this device is lost or stolen, it is your only way to keep the store. Print it, \
         lock it away and keep no other copy:\n{}",
        paper.code()
    ))?;
    membership::save_printed_code(&device, paper).map(drop)
}

pub fn join(
    folder: &FolderArguments,
    Join {
        mut code,
        relays,
        expect,
        passes,
    }: Join,
    output: Output,
) -> Result<()> {
    if code == "-" {
        code.clear();
        std::io::stdin()
            .read_line(&mut code)
            .map_err(CommandFailure::system("read the code from stdin"))?;
    }
    let mut code: Code = code.parse().map_err(Error::from)?;
    let passes = passes
        .into_iter()
        .map(crate::circle::read_pass)
        .collect::<Result<Vec<_>>>()?;
    if !relays.is_empty() {
        code.relays = relays;
    }
    let expect = match expect {
        Some(Expect::Invite) => ExpectedCode::Invite,
        Some(Expect::Link) => ExpectedCode::Link,
        Some(Expect::Paper) => ExpectedCode::Paper,
        Some(Expect::Replacement) => ExpectedCode::Replacement,
        None => ask_what_is_expected(&code, output)?,
    };
    join_with(folder, &code, expect, &passes, output)
}

/// Enrols the device, and says who it acts for and what it still lacks.
pub fn join_with(
    folder: &FolderArguments,
    code: &Code,
    expect: ExpectedCode,
    passes: &[circlestore::Pass],
    output: Output,
) -> Result<()> {
    let device = Device::prepare_join(
        &folder.path,
        code,
        Options {
            expect,
            ..folder.options()?
        },
    )?;
    folder.remember()?;
    let mut synced = progress::sync(&device, None);
    if synced.is_ok() && !passes.is_empty() {
        // The code is used up by now, so a wrong pass must not make the join look failed.
        for pass in passes {
            if device.enter_with(pass).is_err() {
                output.hint("No circle is waiting for that pass. Once its manager has synced: circlestore circle enter PASS");
            }
        }
        synced = progress::sync(&device, None);
    }
    let awaits_key = match &synced {
        Err(error) => device.has_joined_despite(error.name())?,
        Ok(()) => false,
    };
    if !awaits_key {
        synced?;
    }

    let (user, id, status) = (device.user()?, device.id(), device.status()?);
    if status.revoked {
        return Err(Error::from(circlestore_protocol::Rejection::AccessLost).into());
    }
    let name = membership::user_name(&device, user)?;
    let loaded = match status.audiences.len() {
        0 | 1 => "the store".into(),
        audiences => format!("the store and {}", counted(audiences - 1, "circle")),
    };
    let devices = device.devices()?;
    let others: Vec<_> = devices
        .iter()
        .filter(|it| it.id != id)
        .map(|it| it.id.to_string())
        .collect();
    let (noun, purpose) = match code.kind {
        CodeKind::Invite => ("an invite", "for a new user"),
        CodeKind::Link => ("a link", "for a user who had joined before"),
        CodeKind::PaperKey => (
            "a paper key",
            "and is now used up. Make a new one with `circlestore paper-key`",
        ),
        CodeKind::Replacement => ("a replacement code", "for a user who had lost her devices"),
    };
    let company = match &others[..] {
        [] => format!("No other device acts for {name}."),
        others => format!(
            "These devices also act for {name}, and read all that this one does: {}.\n\
             If one is not yours: circlestore revoke --device ID",
            others.join(", ")
        ),
    };
    let first_text = |sql: &str, parameters: &[Value]| -> Result<Option<String>> {
        let rows = device.query(sql, parameters)?.rows;
        Ok(rows.first().and_then(|row| row[0].as_text()).map(printable))
    };
    let safety_number = first_text(
        "SELECT safety_number FROM circlestore_users WHERE id = ?",
        &[user.to_string().into()],
    )?;
    let custodian = first_text("SELECT name FROM circlestore_users WHERE custodian", &[])?;
    let mut notes = String::new();
    if let Some(number) = safety_number
        .as_ref()
        .filter(|_| code.kind == CodeKind::Replacement)
    {
        notes += &format!(
            "\nAsk the managers of your circles to confirm you, and read them your safety number: {number}"
        );
    }
    let sql = "SELECT user FROM circlestore_waiting WHERE circle = 'store' AND user = ?";
    let is_on_hold = first_text(sql, &[user.to_string().into()])?.is_some();
    if let Some(number) = safety_number.as_ref().filter(|_| is_on_hold) {
        notes += &format!(
            "\nYour last device was revoked, so this one gets no new rows and changes nothing until it is confirmed. Ask an admin, \
             and then the managers of your circles, to run `circlestore circle confirm`, and read them your safety number: {number}"
        );
    }
    if let Some(custodian) = &custodian {
        notes += &format!("\nThis store has a custodian, {custodian}, who can read every circle.");
    }
    let sql = "SELECT circle FROM circlestore_waiting WHERE user = ? AND reason = 'pass'";
    if first_text(sql, &[user.to_string().into()])?.is_some() {
        notes += "\nA manager has put you in a circle. Ask her for your pass, then: circlestore circle enter PASS";
    }
    if awaits_key && !is_on_hold {
        notes += "\nA circle is waiting for its key, and loads once any of its members has synced.";
    }
    let json = json!({
        "user": user.to_string(),
        "device": id.to_string(),
        "kind": code.kind.name(),
        "other_devices": others,
        "safety_number": safety_number,
        "unconfirmed": is_on_hold,
        "custodian": custodian,
    });
    let joined = format!("Joined as {name}, on the device {id}. Loaded {loaded}.");
    output.reply(
        json,
        format_args!("{joined}\nThe code was {noun}, {purpose}. {company}{notes}"),
    )
}

/// A person can be asked whether a code is her own. A script cannot, so it takes only an invite.
fn ask_what_is_expected(code: &Code, output: Output) -> Result<ExpectedCode> {
    let has_person =
        !output.json && std::io::stdin().is_terminal() && std::io::stderr().is_terminal();
    let question = match code.kind {
        CodeKind::Invite => return Ok(ExpectedCode::Invite),
        kind if !has_person => {
            output.hint(format_args!(
                "If this code is your own, pass --expect {kind}."
            ));
            return Ok(ExpectedCode::Invite);
        }
        CodeKind::Link => {
            "This code is a link: the device that made it will read all that this one does.\n\
             Did you make it yourself, on a device of your own? [y/N] "
        }
        CodeKind::PaperKey => {
            "This code is a paper key: its user's other devices will read all that this one does.\n\
             Did you print it yourself, or are you the custodian? [y/N] "
        }
        CodeKind::Replacement => {
            "This code takes the place of a user who has had other devices.\n\
             Were those yours, and have you lost them? [y/N] "
        }
    };
    let term = console::Term::stderr();
    let mut answer = String::new();
    let asked = term
        .write_str(question)
        .and_then(|()| std::io::stdin().read_line(&mut answer));
    asked.map_err(CommandFailure::system("ask about the code"))?;
    let is_own = matches!(answer.trim().to_lowercase().as_str(), "y" | "yes");
    Ok(if is_own {
        ExpectedCode::Any
    } else {
        ExpectedCode::Invite
    })
}

pub fn relays(folder: &FolderArguments, urls: &[String], output: Output) -> Result<()> {
    let device = folder.open()?;
    if !urls.is_empty() {
        device.set_relays(urls)?;
    }
    folder.remember()?;
    let relays = device.relays()?;
    output.reply(json!({ "relays": relays }), printable(&relays.join("\n")))
}

/// A token without what an editor has put around it.
pub fn bare_token(text: &str) -> &str {
    text.trim_start_matches('\u{feff}').trim()
}

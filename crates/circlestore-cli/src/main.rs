//! The `circlestore` command. `arguments` is its whole surface, and `run` leads from each command
//! to its file.

mod administration;
mod advice;
mod all_devices;
mod app_schema;
mod archive;
mod arguments;
mod audit;
mod backup;
mod circle;
mod conflicts;
mod demo;
mod directory;
mod doctor;
mod enrolment;
mod failure;
mod feed;
mod file;
mod folder;
mod follow;
mod handover;
mod input;
mod inspect;
mod keeper;
mod local;
mod logging;
mod membership;
mod output;
mod progress;
mod rekey;
mod relay;
mod resets;
mod restart;
mod schema;
mod sign_in;
mod signals;
mod sql;
mod status;
mod stores;
mod sync;
mod table;
mod types;
mod watch;

use std::process::ExitCode;

use clap::{CommandFactory, FromArgMatches, error::ErrorKind};
use serde_json::json;
use tracing_subscriber::filter::LevelFilter;

use crate::{
    arguments::{Arguments, Command, SchemaCommand},
    failure::{CommandFailure, Result},
    output::Output,
};

/// The C library's allocator would take a sixth of a relay's time while devices connect.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// With huge pages, what each thread has allocated is rounded up to megabytes, and a relay takes
/// four times the memory.
fn forgo_huge_pages() {
    #[cfg(target_os = "linux")]
    let _ = rustix::thread::disable_transparent_huge_pages(true);
}

/// By default mimalloc keeps freed memory for a second. In a burst, a relay's many threads free and take
/// so much in that time that its peak is half as high again.
#[expect(unsafe_code, reason = "the crate has no safe way to set an option")]
fn return_freed_memory_soon() {
    // The numbers of `mi_option_t` in `mimalloc.h`.
    const PURGE_DELAY: std::ffi::c_int = 15;
    const ARENA_PURGE_MULT: std::ffi::c_int = 24;
    const GENERIC_COLLECT: std::ffi::c_int = 34;
    const PAGE_FULL_RETAIN: std::ffi::c_int = 36;
    unsafe extern "C" {
        fn mi_option_set(option: std::ffi::c_int, value: std::ffi::c_long);
    }
    // The delay is in milliseconds, but memory goes back only when a thread tidies its heap. By default it does so at every
    // 10,000th allocation that misses the fast path, which is seldom when the work is spread over dozens of threads.
    for (option, value) in [
        (PURGE_DELAY, 10),
        (ARENA_PURGE_MULT, 1),
        (GENERIC_COLLECT, 100),
        (PAGE_FULL_RETAIN, 0),
    ] {
        // SAFETY: it only stores a number, and no other thread has started yet.
        unsafe { mi_option_set(option, value) }
    }
}

fn main() -> ExitCode {
    forgo_huge_pages();
    return_freed_memory_soon();
    signals::survive_file_size_limit();
    // A line that does not parse must still fail as JSON.
    let output = Output {
        json: std::env::args_os()
            .take_while(|word| word != "--")
            .any(|word| word == "--json"),
    };
    let result = match parse_arguments() {
        Ok(arguments) => run(arguments, output),
        Err(error) => explain_usage(error, output),
    };
    match result {
        Ok(()) | Err(CommandFailure::ClosedPipe) => ExitCode::SUCCESS,
        Err(failure) => {
            output.failure(&failure);
            failure.exit_code()
        }
    }
}

fn parse_arguments() -> std::result::Result<Arguments, clap::Error> {
    let mut command = app_schema::with_option(Arguments::command(), true);
    let matches = command.try_get_matches_from_mut(std::env::args_os())?;
    let mut arguments =
        Arguments::from_arg_matches(&matches).map_err(|it| it.format(&mut command))?;
    arguments.folder.app_schema = app_schema::given_in(&matches);
    Ok(arguments)
}

fn run(
    Arguments {
        folder, command, ..
    }: Arguments,
    output: Output,
) -> Result<()> {
    // A relay's log is its output, and a copy logs what it left out. The rest log only on request.
    logging::start(match command {
        Command::Relay(_) => LevelFilter::INFO,
        Command::SignIn(ref it) if it.is_the_service() => LevelFilter::INFO,
        Command::Backup(_) | Command::Restore(_) | Command::VerifyMirror(_) | Command::Move(_) => {
            LevelFilter::ERROR
        }
        _ => LevelFilter::OFF,
    });
    let folder = folder.with_key()?;
    match command {
        Command::Demo(arguments) => demo::run(&arguments, output),
        Command::Relay(arguments) => relay::run(*arguments, output),
        Command::CreateMirror(arguments) => relay::create_mirror(arguments, output),
        Command::Backup(arguments) => backup::backup(*arguments, output),
        Command::Restore(arguments) => backup::restore(*arguments, output),
        Command::VerifyMirror(arguments) => backup::verify_mirror(arguments, output),
        Command::Move(arguments) => backup::move_to_cluster(*arguments, output),
        Command::Stores(command) => stores::run(*command, output),
        Command::Upgrade => administration::upgrade(&folder.open()?, output),
        Command::Reload => administration::reload(&folder.open()?, output),
        Command::Restart(arguments) => restart::run(&folder.open()?, arguments, output),
        Command::Inspect(arguments) => inspect::run(&arguments, output),
        Command::Schema(SchemaCommand::Check { file }) => schema::check(&file, output),
        Command::Init(arguments) => enrolment::init(&folder, arguments, output),
        Command::Join(arguments) => enrolment::join(&folder, arguments, output),
        Command::SignIn(arguments) => sign_in::run(&folder, *arguments, output),
        Command::Relays { urls } => enrolment::relays(&folder, &urls, output),
        Command::Invite {
            replace: Some(user),
            destroy,
            expiry,
            ..
        } => membership::replace(&folder.open()?, &user, expiry.expires_in, destroy, output),
        Command::Invite {
            name,
            external_id,
            admin,
            expiry,
            ..
        } => membership::invite(
            &folder.open()?,
            &name.unwrap_or_default(),
            external_id.as_deref(),
            admin,
            expiry.expires_in,
            output,
        ),
        Command::PaperKey { custodian } => {
            membership::paper_key(&folder.open()?, custodian, output)
        }
        Command::Admin(command) => administration::admin(&folder.open()?, command, output),
        Command::Consent(command) => administration::consent(&folder.open()?, command, output),
        Command::Creators(command) => administration::creators(&folder.open()?, command, output),
        Command::Link { expiry } => membership::link(&folder.open()?, expiry.expires_in, output),
        Command::Revoke {
            users,
            devices,
            keep,
            destroy,
            no_handovers,
        } => membership::revoke(
            &folder.open()?,
            &users,
            &devices,
            &keep,
            (destroy, no_handovers),
            output,
        ),
        Command::Reinstate { proposal } => {
            administration::reinstate(&folder.open()?, proposal, output)
        }
        Command::Reset { audience, destroy } => {
            resets::reset(&folder.open()?, &audience, destroy, output)
        }
        Command::Voided { command } => resets::voided(&folder.open()?, command, output),
        Command::Rekey(arguments) => rekey::run(&folder, &arguments, output),
        Command::Local { ddl } => local::run(&folder.open()?, ddl, output),
        Command::Log(arguments) => audit::log(&folder.open()?, arguments, output),
        Command::Feed(arguments) => feed::run(&folder.open()?, &arguments, output),
        Command::File(command) => file::run(&folder.open()?, command, output),
        Command::Export { file } => audit::export(&folder.open()?, &file, output),
        Command::Types { kysely } => types::run(&folder.open()?, kysely, output),
        Command::Directory(command) => directory::run(&folder.open()?, command, output),
        Command::Users => membership::users(&folder.open()?, output),
        Command::Devices { all: true } => all_devices::run(&folder.open()?, output),
        Command::Devices { all: false } => membership::devices(&folder.open()?, output),
        Command::Circle(command) => circle::run(&folder.open()?, command, output),
        Command::Sql {
            sql,
            strict,
            wait,
            form,
        } => sql::run(&folder.open()?, sql, strict, &wait, form, output),
        Command::Watch(arguments) => watch::run(&folder.open()?, &arguments, output),
        Command::Migrate {
            file,
            destroy,
            set_aside,
        } => schema::migrate(&folder.open()?, &file, destroy, set_aside, output),
        Command::Sync {
            follow: true,
            background,
            timeout,
        } => {
            let device = folder.open()?;
            device.set_on_screen(!background);
            follow::run(&device, timeout, follow::Detail::Writes, output)
        }
        Command::Keeper { command } => keeper::run(&folder, command, output),
        Command::Sync {
            follow: false,
            timeout,
            ..
        } => sync::run(&folder.open()?, timeout, output),
        Command::Status => status::status(&folder.open()?, output),
        Command::Doctor => doctor::run(&folder, output),
        Command::Outbox { all } => status::outbox(&folder.open()?, all, output),
        Command::Conflicts { command } => conflicts::run(&folder.open()?, command, output),
        Command::Retire { dry_run } => archive::retire(&folder.open()?, dry_run, output),
        Command::Archive(command) => archive::run(&folder.open()?, command, output),
        Command::Undo(which) => conflicts::undo(&folder.open()?, which, output),
        Command::Row(command) => conflicts::move_row(&folder.open()?, command, output),
        Command::Handover(command) => handover::run(&folder.open()?, command, output),
        Command::Retry { id } => status::retry(&folder.open()?, id, output),
        Command::Dismiss { ids, all } => status::dismiss(&folder.open()?, ids, all, output),
    }
}

fn explain_usage(error: clap::Error, output: Output) -> Result<()> {
    let text = error.to_string();
    match error.kind() {
        _ if !output.json => error.exit(),
        ErrorKind::DisplayHelp => output.json(&json!({ "help": text })),
        ErrorKind::DisplayVersion => output.json(&json!({ "version": env!("CARGO_PKG_VERSION") })),
        _ => Err(CommandFailure::Usage(
            text.trim_start_matches("error: ").trim_end().to_owned(),
        )),
    }
}

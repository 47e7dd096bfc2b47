//! The option `--schema NUMBER`. Every command takes it, except those that take a schema's file under that name.

use clap::{Arg, ArgMatches, Command, value_parser};

const ID: &str = "app_schema";

/// Adds the option. Only the first page of help lists it.
pub fn with_option(command: Command, is_listed: bool) -> Command {
    let is_taken = (command.get_arguments()).any(|it| it.get_long() == Some("schema"));
    let command = command.mut_subcommands(|it| with_option(it, false));
    if is_taken {
        return command;
    }
    command.arg(
        Arg::new(ID)
            .long("schema")
            .value_name("NUMBER")
            .value_parser(value_parser!(u32))
            .hide(!is_listed)
            .help_heading("Options of every command")
            .help("The PRAGMA user_version that your SQL was written for; it then works after a migration too"),
    )
}

/// Its value, before or after the command's name.
pub fn given_in(matches: &ArgMatches) -> Option<u32> {
    let later = matches.subcommand().and_then(|(_, it)| given_in(it));
    later.or(matches.try_get_one(ID).ok().flatten().copied())
}

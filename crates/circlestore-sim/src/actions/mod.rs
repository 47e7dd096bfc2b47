//! What people and accidents do to the world. Each action picks its own victims, and does nothing
//! if none fits.

mod absences;
mod checkpoints;
mod clock_in;
mod copies;
mod false_snapshots;
pub mod faults;
pub mod forgeries;
pub mod holds;
mod key_updates;
pub mod liar;
mod local_rules;
pub mod membership;
mod migrations;
mod misleader;
pub mod outboxes;
pub mod pockets;
mod races;
pub mod recovery;
mod repairs;
pub mod screens;
mod seen;
pub mod statements;
mod trespasses;
mod undoing;
pub mod writes;

pub use self::{liar::Liar, misleader::Misleader};
use crate::{violation::Checked, world::World};

pub struct Action {
    pub name: &'static str,
    /// How often it is picked, beside the others.
    pub weight: u32,
    /// Each run multiplies the weight by one of these.
    pub swarm: &'static [u32],
    pub run: fn(&mut World) -> Checked,
}

const ALWAYS: &[u32] = &[1, 1, 2];
const OFTEN: &[u32] = &[0, 1, 1, 4];
const SOMETIMES: &[u32] = &[0, 0, 1, 4];
const SELDOM: &[u32] = &[0, 0, 0, 0, 1, 3];

const fn action(
    name: &'static str,
    weight: u32,
    swarm: &'static [u32],
    run: fn(&mut World) -> Checked,
) -> Action {
    Action {
        name,
        weight,
        swarm,
        run,
    }
}

pub const ACTIONS: &[Action] = &[
    action("write", 80, ALWAYS, writes::write),
    action("spanning write", 30, OFTEN, writes::spanning_write),
    action("run of writes", 8, OFTEN, writes::run_of_writes),
    action("crowd a guard", 2, SELDOM, writes::crowd_a_guard),
    action("race on a rule", 12, OFTEN, races::race_on_a_rule),
    action(
        "delete under a guard",
        6,
        SOMETIMES,
        races::delete_under_a_guard,
    ),
    action("clock in from behind", 6, OFTEN, clock_in::from_behind),
    action("forbidden write", 3, OFTEN, writes::forbidden_write),
    action("update a key", 8, OFTEN, key_updates::update_a_key),
    action("resolve", 10, OFTEN, repairs::resolve),
    action("undo", 8, OFTEN, undoing::undo),
    action(
        "try ways round the rules",
        12,
        OFTEN,
        trespasses::try_ways_round,
    ),
    action("change the rules", 3, SOMETIMES, migrations::change_rules),
    action("move", 6, OFTEN, repairs::move_row),
    action("migrate", 2, SOMETIMES, migrations::add_to_schema),
    action(
        "reshape the schema",
        5,
        SOMETIMES,
        migrations::reshape_schema,
    ),
    action(
        "migrate endlessly",
        1,
        SOMETIMES,
        migrations::migrate_endlessly,
    ),
    action("rewrite a table", 5, SOMETIMES, migrations::rewrite_a_table),
    action(
        "overtake a spanning write",
        2,
        SOMETIMES,
        migrations::overtake_a_spanning_write,
    ),
    action("open screens", 5, SOMETIMES, screens::open),
    action("invite", 2, SOMETIMES, membership::invite),
    action("link", 3, OFTEN, membership::link),
    action("join", 8, ALWAYS, membership::join),
    action("create circle", 1, SOMETIMES, membership::create_circle),
    action("add", 10, ALWAYS, membership::add),
    action(
        "take an add back",
        2,
        SOMETIMES,
        membership::take_an_add_back,
    ),
    action("race an add", 2, SELDOM, membership::race_an_add),
    action("make read-only", 3, SOMETIMES, membership::make_read_only),
    action("remove", 6, OFTEN, membership::remove),
    action("leave", 2, SOMETIMES, membership::leave),
    action("revoke user", 1, SOMETIMES, membership::revoke_user),
    action("revoke device", 2, SOMETIMES, membership::revoke_device),
    action("reset", 4, SOMETIMES, membership::reset),
    action(
        "appoint or stand down",
        3,
        SOMETIMES,
        recovery::change_admins,
    ),
    action("print a paper key", 2, SOMETIMES, recovery::print_paper_key),
    action("replace", 3, SOMETIMES, recovery::replace),
    action("confirm", 8, ALWAYS, recovery::confirm),
    action("add an invited person", 4, SOMETIMES, recovery::add_invited),
    action(
        "enter with a pass",
        4,
        SOMETIMES,
        recovery::enter_with_a_pass,
    ),
    action("rename or close", 2, SOMETIMES, recovery::rename_or_close),
    action("limit creators", 3, SELDOM, recovery::limit_creators),
    action("require consent", 4, SELDOM, recovery::require_consent),
    action("answer a proposal", 6, ALWAYS, recovery::answer_proposal),
    action("empty a circle", 2, SOMETIMES, recovery::empty_a_circle),
    action("go offline", 6, OFTEN, faults::go_offline),
    action("pocket", 6, OFTEN, pockets::pocket_or_take_out),
    action("cut", 4, OFTEN, faults::cut),
    action("stall", 4, OFTEN, faults::stall),
    action(
        "leave an old connection",
        5,
        SOMETIMES,
        faults::leave_an_old_connection,
    ),
    action("crash device", 3, SOMETIMES, faults::crash_device),
    action("fail disk", 3, SOMETIMES, faults::fail_disk),
    action("back up", 4, OFTEN, faults::back_up),
    action("restore", 3, SOMETIMES, faults::restore),
    action("restore twice", 1, SOMETIMES, faults::restore_twice),
    action("use both copies", 1, SOMETIMES, faults::use_both_copies),
    action(
        "copy to another phone",
        2,
        SOMETIMES,
        faults::copy_to_another_phone,
    ),
    action(
        "replace a lost phone",
        1,
        SOMETIMES,
        faults::replace_a_lost_phone,
    ),
    action("spend budgets", 1, SOMETIMES, faults::spend_budgets),
    action("change key", 2, SOMETIMES, copies::change_key),
    action("steal a disk", 2, OFTEN, copies::steal_a_disk),
    action("export", 2, OFTEN, copies::export),
    action("crash relay", 2, SOMETIMES, faults::crash_relay),
    action("fail engine", 2, SOMETIMES, faults::fail_engine),
    action("turn a member", 8, SELDOM, liar::turn_a_member),
    action("forge", 4, SOMETIMES, forgeries::forge),
    action("fall behind", 2, OFTEN, checkpoints::fall_behind),
    action("stay away", 2, SOMETIMES, absences::stay_away),
    action("strike a load", 3, SOMETIMES, checkpoints::strike_a_load),
    action(
        "strike a publication",
        3,
        SOMETIMES,
        checkpoints::strike_a_publication,
    ),
    action("change the cache", 3, SOMETIMES, World::change_chunk_cache),
    action("rot chunks", 2, SELDOM, checkpoints::rot_chunks),
    action("garble a chunk", 3, SELDOM, checkpoints::garble_a_chunk),
    action("turn a publisher", 8, SELDOM, misleader::turn_a_publisher),
];

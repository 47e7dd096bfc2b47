//! The fold and the app's sandbox, through the public API and real SQLite.

mod capture;
mod device;
mod dishonest;
mod golden;
mod histories;
mod late_circles;
mod migrations;
mod model;
mod plain_sqlite;
mod sandbox;
mod spanning;
mod storage;
mod verdicts;

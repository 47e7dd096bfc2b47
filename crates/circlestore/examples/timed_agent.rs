//! The Rust library's row in `sdk/bench`: the few calls of a conformance agent that the benchmark
//! makes.

use std::{path::PathBuf, time::Instant};

use circlestore::{Device, Options, sign_in::SignIn};
use serde::Deserialize;
use serde_json::json;

#[derive(Deserialize)]
#[serde(tag = "call", rename_all = "camelCase")]
enum Call {
    Ready,
    Join { code: String },
    BeginSignIn,
    SignIn { service: String, token: String },
    TimeCommits { sql: String, count: usize },
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let folder = PathBuf::from(std::env::args().nth(1).ok_or("name a folder")?);
    let (mut device, attempt) = (None, SignIn::begin());
    for line in std::io::stdin().lines() {
        let value = match serde_json::from_str(&line?)? {
            Call::Ready => json!(null),
            Call::Join { code } => {
                device = Some(Device::join(&folder, &code.parse()?, Options::default())?);
                json!(null)
            }
            Call::BeginSignIn => json!([attempt.nonce(), attempt.approval_code().to_string()]),
            Call::SignIn { service, token } => {
                device = Some(Device::sign_in(
                    &folder,
                    &service,
                    &attempt,
                    &token,
                    Options::default(),
                )?);
                json!(null)
            }
            Call::TimeCommits { sql, count } => {
                let device = device.as_ref().ok_or("join first")?;
                let commit = |number: usize| {
                    let began = Instant::now();
                    device
                        .execute(&sql, &[number.to_string().into()])
                        .map(|_| began.elapsed().as_secs_f64() * 1e3)
                };
                json!((0..count).map(commit).collect::<Result<Vec<_>, _>>()?)
            }
        };
        println!("{}", json!({ "value": value }));
    }
    Ok(())
}

//! `sign-in nonce` and `sign-in join`. Between the two, the sign-in's secret is a file in the folder.

use std::io::{self, Read};

use circlestore::{
    Device, Error, ExpectedCode, Options,
    sign_in::{SignIn, SignInError, SignInRefusal},
};
use serde_json::json;

use crate::{CommandFailure, Output, Result, enrolment, folder::FolderArguments};

const SECRET: &str = "sign-in";

/// A sign-in that is under way keeps its nonce, so that an approval outlasts the first token.
pub fn nonce(folder: &FolderArguments, output: Output) -> Result<()> {
    let sign_in = match kept(folder)? {
        Some(sign_in) => sign_in,
        None => {
            let sign_in = SignIn::begin();
            let mut private = std::fs::DirBuilder::new();
            #[cfg(unix)]
            std::os::unix::fs::DirBuilderExt::mode(&mut private, 0o700);
            (private.recursive(true).create(&folder.path))
                .and_then(|()| folder.keep(SECRET, sign_in.secret().as_bytes()))
                .map_err(|source| failed(folder, source))?;
            sign_in
        }
    };
    let (nonce, code) = (sign_in.nonce(), sign_in.approval_code().to_string());
    output.reply(json!({ "nonce": nonce, "approval_code": code }), &nonce)
}

pub fn join(folder: &FolderArguments, service: &str, lost: bool, output: Output) -> Result<()> {
    // The token comes first, since whatever writes it may still be running `sign-in nonce`.
    let mut token = Vec::new();
    let most = 2 * SignInRefusal::TOKEN_BYTES as u64;
    (io::stdin().take(most).read_to_end(&mut token))
        .map_err(CommandFailure::system("read the token from stdin"))?;
    let Some(sign_in) = kept(folder)? else {
        return Err(match Device::open(&folder.path, folder.options()?) {
            Ok(_) => Error::DeviceExists.into(),
            Err(_) => SignInRefusal::WrongNonce.into(),
        });
    };
    let expect = match lost {
        true => ExpectedCode::Replacement,
        false => ExpectedCode::Invite,
    };
    let options = Options {
        expect,
        ..folder.options()?
    };
    let code = sign_in.fetch_code(service, &String::from_utf8_lossy(&token), &options);
    if let Err(Error::SignIn(SignInError::Refused(SignInRefusal::ApprovalNeeded))) = code {
        let approval = sign_in.approval_code();
        output.hint(format_args!("This device's approval code is {approval}"));
    }
    let joined = enrolment::join_with(folder, &code?, ExpectedCode::Any, &[], output);
    // It opens only the code that has just been used, so one that stays behind does no harm.
    joined.inspect(|()| drop(std::fs::remove_file(folder.path.join(SECRET))))
}

fn kept(folder: &FolderArguments) -> Result<Option<SignIn>> {
    match std::fs::read_to_string(folder.path.join(SECRET)) {
        Ok(secret) => Ok(Some(secret.parse()?)),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(source) => Err(failed(folder, source)),
    }
}

fn failed(folder: &FolderArguments, source: io::Error) -> CommandFailure {
    let path = folder.path.join(SECRET);
    Error::Io { path, source }.into()
}

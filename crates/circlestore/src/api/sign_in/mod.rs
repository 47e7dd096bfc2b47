//! Joining with an organisation's login, by OpenID Connect.
//!
//! A sign-in only delivers an ordinary [`Code`](crate::Code), so rosters and relays know nothing of it. The service,
//! `circlestore sign-in`, checks the token. Nothing here reads one.
//!
//! | the user has | the code is | it is made by | and sealed with |
//! | --- | --- | --- | --- |
//! | not joined | her invite | an admin, who leaves it with the service | the key in the nonce |
//! | another device | a link | that device | the [`ApprovalCode`], which the service never learns |
//! | lost her devices | a replacement code | an admin | the same |

mod approval;
mod attempt;
#[doc(hidden)]
pub mod wire;

pub use self::{
    approval::{Approval, ApprovalCode},
    attempt::SignIn,
};
pub use crate::sign_in_error::{SignInError, SignInRefusal};

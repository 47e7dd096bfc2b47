//! A [`JsonDevice`] for Node, which `sdk/typescript/src/node` wraps.

use circlestore_bindings::JsonDevice;
use napi::{
    Status,
    bindgen_prelude::FnArgs,
    threadsafe_function::{ThreadsafeFunction, ThreadsafeFunctionCallMode},
};
use napi_derive::napi;

type Message = FnArgs<(u32, String)>;
type Callback = ThreadsafeFunction<Message, (), Message, Status, false>;

/// One open device. It keeps Node running until it is closed.
#[napi]
pub struct Core(JsonDevice);

#[napi]
impl Core {
    /// As [`JsonDevice::open`].
    #[napi(constructor)]
    pub fn new(request: u32, folder: String, opening: String, callback: Callback) -> Self {
        Self(JsonDevice::open(
            request,
            folder.into(),
            opening,
            on_event_loop(callback),
        ))
    }

    /// As [`JsonDevice::try_query`].
    #[napi]
    pub fn try_query(&self, sql: String, parameters: String) -> Option<String> {
        self.0.try_query(&sql, &parameters)
    }

    /// As [`JsonDevice::send`].
    #[napi]
    pub fn send(&self, request: u32, kind: String, json: String) {
        self.0.send(request, kind, json);
    }
}

/// As [`JsonDevice::erase`].
#[napi]
pub fn erase(request: u32, folder: String, callback: Callback) {
    JsonDevice::erase(request, folder.into(), on_event_loop(callback));
}

/// One queue keeps answers and notices in order.
fn on_event_loop(callback: Callback) -> impl Fn(u32, String) + Send + Sync {
    move |request, json| {
        callback.call(
            (request, json).into(),
            ThreadsafeFunctionCallMode::NonBlocking,
        );
    }
}

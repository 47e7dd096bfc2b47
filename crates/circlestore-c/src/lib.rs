//! A [`JsonDevice`] behind the C interface of `circlestore.h`, which `sdk/react-native/cpp` wraps.

#![allow(unsafe_code)]

use std::{borrow::Cow, ffi::c_void, ptr, slice};

use circlestore_bindings::JsonDevice;

/// `CirclestoreText` in the header.
#[repr(C)]
pub struct Text {
    bytes: *const u8,
    length: usize,
}

/// `CirclestoreListener` in the header.
#[repr(C)]
pub struct Listener {
    context: *mut c_void,
    hear: extern "C" fn(*mut c_void, u32, Text),
    release: extern "C" fn(*mut c_void),
}

// SAFETY: the header requires that any thread may call both functions.
unsafe impl Send for Listener {}
// SAFETY: the header requires that several threads may call `hear` at once.
unsafe impl Sync for Listener {}

impl Text {
    const NONE: Self = Self {
        bytes: ptr::null(),
        length: 0,
    };

    fn of(text: &str) -> Self {
        Self {
            bytes: text.as_ptr(),
            length: text.len(),
        }
    }

    /// # Safety
    /// `bytes` points to `length` readable bytes, unless that is zero.
    unsafe fn read(&self) -> Cow<'_, str> {
        if self.length == 0 {
            return Cow::default();
        }
        // SAFETY: the caller's promise.
        String::from_utf8_lossy(unsafe { slice::from_raw_parts(self.bytes, self.length) })
    }
}

impl Listener {
    fn tell(&self, request: u32, json: &str) {
        (self.hear)(self.context, request, Text::of(json));
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        (self.release)(self.context);
    }
}

/// As [`JsonDevice::open`].
///
/// # Safety
/// The texts are readable during the call.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn circlestore_open(
    request: u32,
    folder: Text,
    opening: Text,
    listener: Listener,
) -> Box<JsonDevice> {
    // SAFETY: the caller's promise.
    let (folder, opening) = unsafe { (folder.read().into_owned(), opening.read()) };
    let hear = move |request, json: String| listener.tell(request, &json);
    JsonDevice::open(request, folder.into(), opening.into(), hear).into()
}

/// As [`JsonDevice::send`].
///
/// # Safety
/// The texts are readable during the call.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn circlestore_send(
    device: &JsonDevice,
    request: u32,
    kind: Text,
    json: Text,
) {
    // SAFETY: the caller's promise.
    let (kind, json) = unsafe { (kind.read(), json.read()) };
    device.send(request, kind.into(), json.into());
}

/// As [`JsonDevice::try_query`].
///
/// # Safety
/// The texts are readable during the call.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn circlestore_try_query(
    device: &JsonDevice,
    sql: Text,
    parameters: Text,
) -> Text {
    // SAFETY: the caller's promise.
    let (sql, parameters) = unsafe { (sql.read(), parameters.read()) };
    let rows = device.try_query(&sql, &parameters);
    rows.map_or(Text::NONE, |it| Text::of(Box::leak(it.into_boxed_str())))
}

/// Frees a result of [`circlestore_try_query`].
///
/// # Safety
/// That is where the text came from, and it is not used again.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn circlestore_free_text(text: Text) {
    if !text.bytes.is_null() {
        let bytes = ptr::slice_from_raw_parts_mut(text.bytes.cast_mut(), text.length);
        // SAFETY: it is a leaked box of this length.
        drop(unsafe { Box::from_raw(bytes) });
    }
}

/// Drops a result of [`circlestore_open`].
#[unsafe(no_mangle)]
pub extern "C" fn circlestore_free(device: Option<Box<JsonDevice>>) {
    drop(device);
}

/// As [`JsonDevice::erase`].
///
/// # Safety
/// The text is readable during the call.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn circlestore_erase(request: u32, folder: Text, listener: Listener) {
    // SAFETY: the caller's promise.
    let folder = unsafe { folder.read() }.into_owned();
    let hear = move |request, json: String| listener.tell(request, &json);
    JsonDevice::erase(request, folder.into(), hear);
}

//! The browser's randomness and clock.

use circlestore::Entropy;
use wasm_bindgen::prelude::*;

/// The most that `getRandomValues` fills at once.
const QUOTA: usize = 65_536;

#[wasm_bindgen]
extern "C" {
    #[wasm_bindgen(js_namespace = crypto, js_name = getRandomValues)]
    fn get_random_values(bytes: &mut [u8]);
}

pub struct BrowserEntropy;

impl Entropy for BrowserEntropy {
    fn fill(&self, bytes: &mut [u8]) {
        bytes.chunks_mut(QUOTA).for_each(get_random_values);
    }

    fn unix_ms(&self) -> u64 {
        js_sys::Date::now() as u64
    }
}

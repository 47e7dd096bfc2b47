//! Leaves Node's symbols for Node to supply.

fn main() {
    napi_build::setup();
}

//! Fuzz targets: each takes any bytes, and must not panic, hang or take much memory.
//!
//! `tests/` runs a seeded share of them, and `./run` runs one under libFuzzer.

pub mod cluster;
mod files;
mod formats;
mod http;
mod messages;
mod sample;
mod script;

use ogv_core::api::Frame;

pub struct Target {
    pub name: &'static str,
    pub run: fn(&[u8]),
    /// Sound inputs to start from.
    pub seeds: fn() -> Vec<Vec<u8>>,
}

pub const TARGETS: &[Target] = &[
    Target { name: "operation", run: formats::operation, seeds: formats::operations },
    Target { name: "patch", run: formats::round_trip::<ogv_core::Patch>, seeds: formats::patches },
    Target { name: "layout", run: formats::layout, seeds: formats::layouts },
    Target { name: "checkpoint", run: formats::checkpoint, seeds: formats::checkpoints },
    Target { name: "image", run: formats::image, seeds: formats::images },
    Target { name: "word", run: formats::word, seeds: formats::words },
    Target { name: "request", run: formats::round_trip::<Frame>, seeds: messages::frames },
    Target { name: "response", run: messages::response, seeds: messages::responses },
    Target { name: "bundle", run: files::bundle, seeds: files::bundles },
    Target { name: "settings", run: files::settings, seeds: files::sound_settings },
    Target { name: "working-copy", run: files::working_copy, seeds: files::working_copy_records },
    Target { name: "disk", run: files::disk, seeds: script::noise },
    Target { name: "client", run: messages::client, seeds: messages::frames },
    Target { name: "peer", run: messages::peer, seeds: messages::peer_calls },
    Target { name: "feed", run: messages::feed, seeds: messages::feed_messages },
    Target { name: "http", run: http::request, seeds: http::requests },
    Target { name: "script", run: script::run, seeds: script::noise },
];

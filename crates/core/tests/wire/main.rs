//! What released clients send and expect never changes.
//!
//! Each line of `v1.txt` is a type, a variant and some bytes that commit `6c05f0f` encoded. Between them they have every
//! variant and field that it knew. Do not make the file again: add a variant at the end of its enum instead.

use std::fmt::Debug;

use ogv_core::api::{Call, Frame, Reply, Response};
use ogv_core::{Code, Error, Result, codec};
use serde::Serialize;
use serde::de::DeserializeOwned;

fn check<T: Debug + Serialize + DeserializeOwned>(variant: &str, bytes: &[u8]) {
    let value: T = codec::decode(bytes).unwrap_or_else(|error| panic!("{variant}: {error}"));
    let shown = format!("{value:?}");
    let name = shown.split(|letter: char| !letter.is_alphabetic()).next().unwrap();
    assert!(name.eq_ignore_ascii_case(&variant.replace('_', "")), "{variant} is now {shown}");
    assert_eq!(codec::encode(&value), bytes, "{shown}");
}

#[test]
fn released_messages_decode_and_encode_as_they_did() {
    for line in include_str!("v1.txt").lines() {
        let [kind, variant, bytes] = line.split(' ').collect::<Vec<_>>()[..] else { panic!("{line}") };
        let check = match kind {
            "Frame" => check::<Frame>,
            "Call" => check::<Call>,
            "Reply" => check::<Reply>,
            "Code" => check::<Code>,
            "Answer" => check::<Result<Response>>,
            _ => panic!("{line}"),
        };
        check(variant, &hex::decode(bytes).unwrap());
    }
}

#[test]
fn a_hint_travels_in_the_one_text_that_released_clients_know() {
    let error = Error::new(Code::NotFound, "there is no file \"a; b\"").with_hint("list them");
    let released: (Code, String, Vec<u8>) = codec::decode(&codec::encode(&error)).unwrap();
    assert_eq!(released.1.replace('\u{a0}', " "), error.to_string());
    for error in [Error { hint: None, ..error.clone() }, error] {
        assert_eq!(codec::decode::<Error>(&codec::encode(&error)).unwrap(), error);
    }
}

//! A client of any release can read an error.

use ogv_core::{Code, Error, codec};

#[test]
fn a_hint_travels_in_the_one_text_that_released_clients_know() {
    let error = Error::new(Code::NotFound, "there is no file \"a; b\"").with_hint("list them");
    let released: (Code, String, Vec<u8>) = codec::decode(&codec::encode(&error)).unwrap();
    assert_eq!(released.1.replace('\u{a0}', " "), error.to_string());
    for error in [Error { hint: None, ..error.clone() }, error] {
        assert_eq!(codec::decode::<Error>(&codec::encode(&error)).unwrap(), error);
    }
}

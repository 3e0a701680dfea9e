//! What a text of JSON will take once it is parsed. A value may have two bytes there, and then take hundreds.

/// About how many values and keys `text` has, whether or not it is well formed.
pub fn json_values(text: &[u8]) -> usize {
    let (mut count, mut is_in_string, mut is_escaped) = (1, false, false);
    for &byte in text {
        match byte {
            _ if is_escaped => is_escaped = false,
            b'\\' => is_escaped = true,
            b'"' => is_in_string = !is_in_string,
            b',' | b':' | b'[' | b'{' if !is_in_string => count += 1,
            _ => {}
        }
    }
    count
}

#[test]
fn values_are_counted_and_not_what_strings_hold() {
    assert_eq!(json_values(br#"{"a":[0,0,0],"b":"x,\",[{:\\"}"#), 8);
}

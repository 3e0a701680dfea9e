//! Finds ogv's own keys by what gives them away, whatever form they were saved in.
//!
//! A few words are searched for, and only the text around one is looked at. So an ordinary file costs next to nothing.

use base64::Engine;
use base64::engine::general_purpose::STANDARD_NO_PAD;
use memchr::memmem;
use ogv_core::{RepoPath, Result, SecretKey, fail};

const DIGITS: usize = 64;
/// The name of the secret's field, as typed and in UTF-16.
const WORDS: [&[u8]; 3] = [b"ecret", b"ECRET", b"e\0c\0r\0e\0t"];
/// Within so many bytes of that word the secret has ended, and within so many is all that was saved with it.
const BESIDE: usize = 256;
const AROUND: usize = 8 << 10;
/// `format"` in Base64, as it is near the start of a key file.
const ENCODED: &[u8] = b"mb3JtYXQi";

/// Our own commands write these where they are run. They are refused even by name, and under any name, since an
/// editor's backup has another.
pub fn refuse_our_own(path: &RepoPath, bytes: &[u8]) -> Result<()> {
    // Published test vectors are pairs too, but have no format.
    let is_ours = |secret: &Secret| secret.has_format() && (secret.has_public() || secret.is_of_cluster());
    let is_in = |bytes: &[u8]| secrets(bytes).any(|it| is_ours(&it));
    if bytes.len() > 2 * DIGITS && (is_in(bytes) || decoded(bytes).any(|it| is_in(&it))) {
        fail!(
            Invalid, "{path:?} holds a private key of ogv's, which every reader would get, so nothing has landed";
            "keep it elsewhere, or in a working copy name it in .gitignore"
        );
    }
    Ok(())
}

/// Whether a secret key stands beside its public one, and nothing says that it is ogv's.
pub(super) fn has_pair(bytes: &[u8]) -> bool {
    secrets(bytes).any(|it| !it.has_format() && it.has_public())
}

struct Secret {
    seed: [u8; 32],
    /// As [`plain`] gives it.
    around: Vec<u8>,
}

impl Secret {
    fn has(&self, text: &str) -> bool {
        memmem::find(&self.around, text.as_bytes()).is_some()
    }

    fn has_public(&self) -> bool {
        self.has(&SecretKey::from_seed(self.seed).public().to_string())
    }

    fn is_of_cluster(&self) -> bool {
        ["format = ", "secret = ", "private key-----"].iter().all(|mark| self.has(mark))
    }

    fn has_format(&self) -> bool {
        let number = |at: usize| self.around[at..].iter().take(20).any(|byte| *byte == b'1');
        memmem::find_iter(&self.around, "format").any(number)
    }
}

fn secrets(bytes: &[u8]) -> impl Iterator<Item = Secret> {
    let part = |start: usize, end: usize| plain(&bytes[start..end.min(bytes.len())]);
    WORDS.into_iter().flat_map(|word| memmem::find_iter(bytes, word)).filter_map(move |at| {
        let beside = part(at, at + BESIDE);
        // An escaped quote, such as `%22`, may end in digits.
        let digits = beside.split(|byte| !byte.is_ascii_hexdigit()).find_map(<[u8]>::last_chunk::<DIGITS>)?;
        Some(Secret {
            seed: hex::FromHex::from_hex(digits).ok()?,
            around: part(at.saturating_sub(AROUND), at + AROUND),
        })
    })
}

/// In lower case, and with UTF-16's Latin letters as ASCII.
fn plain(bytes: &[u8]) -> Vec<u8> {
    bytes.iter().filter(|byte| **byte != 0).map(u8::to_ascii_lowercase).collect()
}

/// What may be key files in Base64, as a manifest of secrets has them.
fn decoded(bytes: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    memmem::find_iter(bytes, ENCODED).filter_map(|at| {
        let letters = bytes[at + ENCODED.len()..].iter().take(AROUND).filter(|it| !it.is_ascii_whitespace());
        let letters = letters.take_while(|it| it.is_ascii_alphanumeric() || b"+/".contains(it));
        let letters = Vec::from_iter(letters.copied());
        Some([b"format", &STANDARD_NO_PAD.decode(&letters[..letters.len() / 4 * 4]).ok()?[..]].concat())
    })
}

#[test]
fn a_key_file_is_found_in_any_form_but_what_resembles_one_is_not() {
    let key = SecretKey::from_seed([7; 32]);
    let (public, secret) = (key.public().to_string(), hex::encode(key.seed()));
    let file = format!("{{\n  \"format\": 1,\n  \"public\": \"{public}\",\n  \"secret\": \"{secret}\"\n}}\n");
    let encoded = STANDARD_NO_PAD.encode(&file);
    let is_refused = |bytes: &[u8]| refuse_our_own(&"f".into(), bytes).is_err();
    for form in [
        format!("\u{feff}// Of CI\r\n{}", file.replace('\n', "\r\n")),
        format!("{}```json\n{file}```\n", "Long notes on a secret.\n".repeat(5000)),
        serde_json::json!({ "key": file }).to_string(),
        file.replace('"', "%22").replace(' ', "%20"),
        format!("SECRET={}\nPUBLIC={public}\nFORMAT=1\n", secret.to_uppercase()),
        format!("key.json: |\n  {}\n  {}\n", &encoded[..76], &encoded[76..]),
    ] {
        assert!(is_refused(form.as_bytes()), "{form}");
    }
    for order in [u16::to_le_bytes, u16::to_be_bytes] {
        assert!(is_refused(&Vec::from_iter(file.encode_utf16().flat_map(order))));
    }
    let vector = format!("secret: {secret}\npublic: {public}\n");
    assert!(has_pair(vector.as_bytes()) && !is_refused(vector.as_bytes()));
    assert!(!is_refused(file.replace(&secret, &"ab".repeat(32)).as_bytes()));
}

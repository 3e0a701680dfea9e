//! Finds ogv's own keys by what gives them away, whatever form they were saved in.
//!
//! A few words are searched for, and only the text around one is looked at. So an ordinary file costs next to nothing.

use std::io::Read;
use std::sync::LazyLock;

use aho_corasick::{AhoCorasick, AhoCorasickKind, MatchKind};
use base64::Engine;
use base64::engine::general_purpose::STANDARD_NO_PAD;
use flate2::bufread::{DeflateDecoder, MultiGzDecoder};
use memchr::memmem;
use ogv_core::{RepoPath, Result, SecretKey, fail};

use super::OwnKey;

const DIGITS: usize = 64;
/// The name of the secret's field, as typed and in UTF-16.
static WORDS: LazyLock<[memmem::Finder; 3]> =
    LazyLock::new(|| ["ecret", "ECRET", "e\0c\0r\0e\0t"].map(memmem::Finder::new));
/// Within so many bytes of that word the secret has ended, and within so many is all that was saved with it.
const BESIDE: usize = 256;
const AROUND: usize = 8 << 10;
/// `format`, `public` and `secret` in Base64, after 0, 1 and 2 bytes of a group. A line break can part only some of them.
static ENCODED: LazyLock<AhoCorasick> = LazyLock::new(|| {
    search(&[
        "Zm9ybWF0", "Zvcm1hd", "mb3JtYX", "cHVibGlj", "B1YmxpY", "wdWJsaW", "c2VjcmV0", "NlY3Jld", "zZWNyZX",
    ])
});
/// How many letters of its group stand before each of those three forms.
const BEFORE: [usize; 3] = [0, 2, 3];
/// A long file is read in pieces of this size.
const PIECE: u64 = 4 << 20;
/// Of a compressed file one piece is unpacked, and no more than so many times its size.
const MOST_GROWTH: u64 = 32;

fn search(words: &[&str]) -> AhoCorasick {
    let mut builder = AhoCorasick::builder();
    builder.match_kind(MatchKind::LeftmostFirst).kind(Some(AhoCorasickKind::NoncontiguousNFA));
    builder.build(words).expect("a few short words")
}

/// Our own commands write these where they are run. They are refused even by name, and under any name, since an
/// editor's backup has another.
pub fn refuse_our_own(path: &RepoPath, bytes: &[u8], own: OwnKey) -> Result<()> {
    // Published test vectors are pairs too, but have no format.
    let is_ours = |secret: &Secret| secret.has_format() && (secret.has_public() || secret.is_of_cluster());
    let is_in = |bytes: &[u8]| secrets(bytes).any(|it| is_ours(&it));
    let has_key = |bytes: &[u8]| {
        own.is_in(bytes) || bytes.len() > 2 * DIGITS && (is_in(bytes) || decoded(bytes).any(|it| is_in(&it)))
    };
    if has_key(bytes) || unpacked(bytes).is_some_and(|it| has_key(&it)) {
        fail!(
            Invalid, "{path:?} holds a private key of ogv's, which every reader would get, so nothing has landed";
            "keep it elsewhere, or in a working copy name it in .gitignore"
        );
    }
    Ok(())
}

/// The same for a file that is never all in memory.
pub fn refuse_our_own_in(path: &RepoPath, mut file: impl Read, own: OwnKey) -> Result<()> {
    let mut window = Vec::new();
    while file.by_ref().take(PIECE).read_to_end(&mut window)? > 0 {
        refuse_our_own(path, &window, own)?;
        window.drain(..window.len().saturating_sub(2 * AROUND));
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

    /// Whether the field `format` is 1. Other text has the word too, so only signs or escapes may stand between the two.
    fn has_format(&self) -> bool {
        memmem::find_iter(&self.around, "format").any(|at| {
            let after = &self.around[at + "format".len()..];
            after.iter().take(20).position(|byte| *byte == b'1').is_some_and(|end| {
                b"%&\\".contains(&after[0]) || after[..end].iter().all(|it| b"\"':= \t".contains(it))
            })
        })
    }
}

fn secrets(bytes: &[u8]) -> impl Iterator<Item = Secret> {
    let part = |start: usize, end: usize| plain(&bytes[start..end.min(bytes.len())]);
    WORDS.iter().flat_map(|word| word.find_iter(bytes)).filter_map(move |at| {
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

/// The start of what a gzip or zip file holds. Damage only ends that.
fn unpacked(bytes: &[u8]) -> Option<Vec<u8>> {
    const MEMBER: &[u8] = b"PK\x03\x04";
    let (mut all, mut room) = (Vec::new(), PIECE.min(MOST_GROWTH * bytes.len() as u64));
    if bytes.starts_with(b"\x1f\x8b") {
        MultiGzDecoder::new(bytes).take(room).read_to_end(&mut all).ok();
        return Some(all);
    }
    let mut decoder = DeflateDecoder::new(bytes.strip_prefix(MEMBER)?);
    for member in memmem::find_iter(bytes, MEMBER).map(|at| &bytes[at..]) {
        // Its head has 30 bytes, and ends with the lengths of the two fields that follow.
        let length = |at: usize| Some(usize::from(u16::from_le_bytes(*member.get(at..)?.first_chunk()?)));
        let Some(data) = (|| member.get(30 + length(26)? + length(28)?..))().filter(|_| room > 0) else {
            break;
        };
        decoder.reset(data);
        decoder.by_ref().take(room).read_to_end(&mut all).ok();
        room = room.saturating_sub(decoder.total_in().max(decoder.total_out()).max(BESIDE as u64));
    }
    Some(all)
}

/// What may be key files in Base64, as a manifest of secrets has them.
fn decoded(bytes: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    fn letters<'a>(bytes: impl Iterator<Item = &'a u8>) -> Vec<u8> {
        let bytes = bytes.take(AROUND).copied().filter(|it| *it != 0 && !it.is_ascii_whitespace());
        bytes.take_while(|it| it.is_ascii_alphanumeric() || b"+/".contains(it)).collect()
    }
    ENCODED.find_iter(bytes).filter_map(|word| {
        let (before, after) = bytes.split_at(word.start());
        // The first field's name is at most two others' lengths away.
        let mut all = letters(before.iter().rev().take(2 * BESIDE));
        let start = (all.len() + 4 - BEFORE[word.pattern().as_usize() % 3]) % 4;
        all.reverse();
        all.extend(letters(after.iter()));
        STANDARD_NO_PAD.decode(all[start..].as_chunks::<4>().0.as_flattened()).ok()
    })
}

#[test]
fn a_key_file_is_found_in_any_form_but_what_resembles_one_is_not() {
    let key = SecretKey::from_seed([7; 32]);
    let (public, secret) = (key.public().to_string(), hex::encode(key.seed()));
    let file = format!("{{\n  \"format\": 1,\n  \"public\": \"{public}\",\n  \"secret\": \"{secret}\"\n}}\n");
    let encoded = STANDARD_NO_PAD.encode(&file);
    let is_refused = |bytes: &[u8]| refuse_our_own(&"f".into(), bytes, OwnKey::default()).is_err();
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
    for (above, width) in (0..60).flat_map(|above| [(above, 64), (above, 76)]) {
        let encoded = STANDARD_NO_PAD.encode("#".repeat(above) + &file);
        let lines = Vec::from_iter(encoded.as_bytes().chunks(width)).join(&b'\n');
        assert!(is_refused(&[b"data\n", &lines[..]].concat()), "{above} {width}");
    }
    for at in (PIECE as usize - 200..PIECE as usize).step_by(50) {
        assert!(
            refuse_our_own_in(&"f".into(), &[&vec![0; at], file.as_bytes()].concat()[..], OwnKey::default())
                .is_err()
        );
    }
    let vector = format!("secret: {secret}\npublic: {public}\nformat!(\"{{}}\", key1)\n");
    assert!(has_pair(vector.as_bytes()) && !is_refused(vector.as_bytes()));
    assert!(!is_refused(file.replace(&secret, &"ab".repeat(32)).as_bytes()));
}

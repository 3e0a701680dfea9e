//! Finds the secret of the very key that signs, with nothing around it that says what it is.

use base64::Engine;
use base64::engine::general_purpose::STANDARD_NO_PAD;
use memchr::memmem;
use ogv_core::{PublicKey, Result, SecretKey, Signed, fail};

const DIGITS: usize = 64;
/// To try some digits against a public key takes tens of microseconds, so a text has only so many tries.
const TRIES: usize = 4096;
/// Line breaks in Base64 leave so many letters whole, at the start, in the middle or at the end of a secret.
const LETTERS: usize = 40;

/// The keys that a client knows to stand behind its change.
#[derive(Clone, Copy, Default)]
pub struct OwnKey {
    /// The seed of the one that it signs with.
    pub secret: Option<[u8; 32]>,
    /// The one that it drafts for, or its sponsor.
    pub public: Option<PublicKey>,
}

impl OwnKey {
    /// Whether the bytes have such a key's secret: in either case, in UTF-16 or, if the secret is known, in Base64.
    pub fn is_in(&self, bytes: &[u8]) -> bool {
        let has = |seed| {
            seeds(bytes).any(|it| it == seed) || words(bytes, LETTERS, is_letter).any(|it| encodes(it, &seed))
        };
        let opens = |key| {
            seeds(bytes).filter(is_secret).take(TRIES).any(|it| SecretKey::from_seed(it).public() == key)
        };
        self.secret.filter(is_secret).is_some_and(has) || self.public.is_some_and(opens)
    }

    /// Refuses an operation that has such a secret in a path, a name, a message, a label or any other of its words.
    /// The text of files is checked as it comes in, since a decision or an undo may write again what history has already.
    pub(crate) fn refuse_in(&self, signed: &Signed) -> Result<()> {
        if self.is_in(&signed.bytes) && self.is_in(&signed.op.without_text()?) {
            fail!(
                Invalid, "nothing is saved, as a name, a message or a label holds your private key, which every reader would get";
                "leave it out. If history has it already, revoke this key and go on with another"
            );
        }
        Ok(())
    }
}

/// One byte again and again is what files are padded with, and no seed that was drawn at random.
fn is_secret(seed: &[u8; 32]) -> bool {
    *seed != [seed[0]; 32]
}

fn is_letter(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || b"+/".contains(&byte)
}

/// The runs of at least `least` bytes that pass. Of other text it looks at few bytes.
fn words(bytes: &[u8], least: usize, passes: impl Fn(u8) -> bool) -> impl Iterator<Item = &[u8]> {
    let mut start = 0;
    std::iter::from_fn(move || {
        while let Some(other) = bytes.get(start..start + least)?.iter().rposition(|it| !passes(*it)) {
            start += other + 1;
        }
        let length = least + bytes[start + least..].iter().take_while(|it| passes(**it)).count();
        start += length;
        Some(&bytes[start - length..start])
    })
}

/// What each long run of hexadecimal digits starts and ends with. An escape before it, such as `%22`, may add some.
fn seeds(bytes: &[u8]) -> impl Iterator<Item = [u8; 32]> {
    fn seed<'a>(digits: impl Iterator<Item = &'a u8>) -> Option<[u8; DIGITS]> {
        let (mut digits, mut first) = (digits.filter(|it| **it != 0), [0; DIGITS]);
        first.iter_mut().try_for_each(|place| digits.next().map(|it| *place = *it)).map(|()| first)
    }
    words(bytes, DIGITS, |it| it == 0 || it.is_ascii_hexdigit()).flat_map(|word| {
        let (first, mut last) = (seed(word.iter()), seed(word.iter().rev()));
        last.iter_mut().for_each(|it| it.reverse());
        let ends = first.into_iter().chain(last.filter(|_| last != first));
        ends.filter_map(|digits| hex::FromHex::from_hex(digits).ok())
    })
}

/// Whether some Base64 has the seed's digits, after 0, 1 or 2 bytes of a group.
fn encodes(word: &[u8], seed: &[u8; 32]) -> bool {
    let (mut digits, mut letters) = ([0; DIGITS], [0; 2 * LETTERS]);
    hex::encode_to_slice(seed, &mut digits).expect("it has that many digits");
    (0..3).any(|skipped| {
        STANDARD_NO_PAD.encode_slice(&digits[skipped..skipped + 60], &mut letters).expect("they fit");
        letters.windows(LETTERS).step_by(LETTERS / 2).any(|half| memmem::find(word, half).is_some())
    })
}

#[test]
fn the_signers_secret_is_found_alone_but_no_other_digits_are() {
    let key = SecretKey::from_seed(std::array::from_fn(|at| 7 * at as u8));
    let (secret, own) = (hex::encode(key.seed()), OwnKey { secret: Some(key.seed()), public: None });
    let wide = Vec::from_iter(secret.encode_utf16().flat_map(u16::to_le_bytes));
    let forms = [secret.clone(), format!("KEY={}\n", secret.to_uppercase()), format!("%22{secret}%22")];
    for known in [own, OwnKey { secret: None, public: Some(key.public()) }] {
        assert!(forms.iter().all(|form| known.is_in(form.as_bytes())) && known.is_in(&wide));
        assert!(!known.is_in(format!("{} {}\n", key.public(), &secret[1..]).as_bytes()));
    }
    for (above, width) in (0..60).flat_map(|above| [(above, 64), (above, 76)]) {
        let encoded = STANDARD_NO_PAD.encode("#".repeat(above) + &secret + "\n");
        assert!(own.is_in(&Vec::from_iter(encoded.as_bytes().chunks(width)).join(&b'\n')), "{above} {width}");
    }
}

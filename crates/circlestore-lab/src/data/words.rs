//! Names and notes that repeat themselves about as much as real ones do.

use std::sync::LazyLock;

use rand::{RngExt, seq::IndexedRandom};
use rand_distr::Zipf;

use super::{Draws, draws};

const VOCABULARY: usize = 6_000;
const FIRST_NAMES: usize = 400;

/// The most frequent words, in order. The rest of the vocabulary is made up.
const COMMON: &str = "the and to was with of patient in no on for at is her his she he a has had \
    today not visit pain well reports given medication morning left right skin care will home \
    after taken assisted dressing wound daughter advised continue checked walking breakfast \
    changed good appetite blood pressure feeling tired slept night fluids encouraged shower \
    mobility frame chair bed lunch prepared tablets prescribed doctor review next week family \
    intact redness swelling ankle knee dry clean applied cream stable alert confused settled \
    breathing cough temperature normal denies concerns discussed plan monitor refused declined \
    transfer exercises balance falls risk pharmacy ordered catheter bowels opened comfortable";

static WORDS: LazyLock<Vec<String>> = LazyLock::new(|| {
    let common = COMMON.split_whitespace().map(String::from);
    common.chain((0..).map(made_up)).take(VOCABULARY).collect()
});

/// Sentences of at least so many bytes. The words' frequencies follow Zipf's law, as a language's do.
pub fn prose(bytes: usize, draws: &mut Draws) -> String {
    let mut text = String::new();
    let mut starts_sentence = true;
    while text.len() < bytes {
        let word = &WORDS[popular(VOCABULARY, draws)];
        if starts_sentence {
            text += &capitalised(word);
        } else {
            text += word;
        }
        starts_sentence = draws.random_ratio(1, 9);
        text += if starts_sentence { ". " } else { " " };
    }
    text.trim_end_matches(['.', ' ']).to_owned() + "."
}

/// A first name that many share, and a surname that no other number has.
pub fn person(number: u64) -> String {
    let first = popular(FIRST_NAMES, &mut draws(0, "first name", number));
    let names = [first as u64, number].map(|it| capitalised(&made_up(it)));
    names.join(" ")
}

fn popular(count: usize, draws: &mut Draws) -> usize {
    let zipf = Zipf::new(count as f64, 1.0).expect("the count is positive");
    draws.sample(zipf) as usize - 1
}

/// A word that no other number has: a random syllable, then the number's digits as syllables.
fn made_up(number: u64) -> String {
    const CONSONANTS: &[u8] = b"bcdfghklmnprstvw";
    const VOWELS: &[u8] = b"aeiou";
    let draws = &mut draws(0, "word", number);
    let mut word = Vec::new();
    word.extend(CONSONANTS.choose(draws));
    word.extend(VOWELS.choose(draws));
    let mut left = number as usize + CONSONANTS.len() * VOWELS.len();
    while left > 0 {
        let letters = [CONSONANTS, VOWELS][word.len() % 2];
        word.push(letters[left % letters.len()]);
        left /= letters.len();
    }
    word.into_iter().map(char::from).collect()
}

fn capitalised(word: &str) -> String {
    word[..1].to_uppercase() + &word[1..]
}

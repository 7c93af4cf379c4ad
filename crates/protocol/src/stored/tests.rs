use super::*;
use crate::{
    checkpoint::{CarriedBatch, Head, VersionOutput},
    delivery::Report,
    record::RunRecord,
};

/// Small bytes are valid lengths, flags and variants, so a good part of such strings begin with a value.
fn reads_every_value_of_format_8<T: Stored + PartialEq + std::fmt::Debug>() {
    let (mut random, mut values) = (1u64, 0);
    let mut byte = || {
        random = random.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        let draw = (random >> 56) as u8;
        if draw < 8 { 2 + draw % 4 } else { draw % 2 }
    };
    let bytes = Vec::from_iter((0..40_000).map(|_| byte()));
    for bytes in bytes.windows(1000) {
        let Ok((_, rest)) = postcard::take_from_bytes::<T::Format8>(bytes) else { continue };
        let value: T = decode(&bytes[..bytes.len() - rest.len()]).expect("a new field needs #[serde(default)]");
        assert_eq!(decode(&encode(&value)), Ok(value));
        values += 1;
    }
    assert!(values > 5000, "only {values} values");
}

#[test]
fn whatever_format_8_could_store_is_still_read() {
    reads_every_value_of_format_8::<RunRecord>();
    reads_every_value_of_format_8::<Head>();
    reads_every_value_of_format_8::<Vec<VersionOutput>>();
    reads_every_value_of_format_8::<Vec<CarriedBatch>>();
    reads_every_value_of_format_8::<Report>();
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct First {
    dropped: Vec<u128>,
    cents: u64,
}

impl Stored for First {
    type Format8 = Self;
}

#[test]
fn fields_can_be_added_removed_and_renamed() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Later {
        #[serde(default)]
        added: bool,
        #[serde(alias = "cents")]
        amount: u64,
    }
    impl Stored for Later {
        type Format8 = First;
    }
    let first = First { dropped: vec![u128::MAX], cents: 7 };
    for bytes in [encode(&first), codec::encode(&first)] {
        assert_eq!(decode(&bytes), Ok(Later { added: false, amount: 7 }));
    }
}

#[test]
fn a_lower_version_is_upgraded_and_a_higher_one_is_refused() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Second {
        dropped: Vec<u128>,
        cents: i64,
    }
    impl Stored for Second {
        type Format8 = First;
        const VERSION: u8 = 2;

        fn upgrade(old: Older<'_>) -> Result<Self, Malformed> {
            old.read().map(|First { dropped, cents }| Self { dropped, cents: -(cents as i64) })
        }
    }
    let (first, second) = (First { dropped: vec![], cents: 7 }, Second { dropped: vec![], cents: -7 });
    for bytes in [encode(&first), codec::encode(&first), encode(&second)] {
        assert_eq!(decode::<Second>(&bytes).as_ref(), Ok(&second));
    }
    assert!(decode::<First>(&encode(&Second { cents: 7, ..second })).is_err());
}

#[test]
fn a_sealed_value_is_not_read_once_a_bit_has_flipped() {
    let first = First { dropped: vec![], cents: 7 };
    let sealed = seal(&first);
    for at in 0..sealed.len() {
        let mut damaged = sealed.to_vec();
        damaged[at] ^= 1;
        assert_eq!(unseal::<First>(&damaged), None);
    }
    assert_eq!(unseal(&sealed), Some(first));
}

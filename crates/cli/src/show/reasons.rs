//! A model's reasons, as `top_reasons` gives them. Any column of that type is shown so.

use serde::Deserialize;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Reason {
    pub feature: String,
    pub contribution: f64,
}

/// Those that a value in JSON holds, if it is such a list and not empty.
pub fn parse(json: &str) -> Option<Vec<Reason>> {
    // A struct would also be read from a list of its fields.
    serde_json::from_str(json).ok().filter(|_| json.starts_with("[{"))
}

/// Such as `amount +1.25, age -0.0312`.
pub fn in_brief(reasons: &[Reason]) -> String {
    Vec::from_iter(reasons.iter().map(|it| format!("{} {}", it.feature, it.rounded()))).join(", ")
}

impl Reason {
    /// With its sign, and at least three significant digits, down to a millionth.
    pub fn rounded(&self) -> String {
        let places = if self.contribution == 0.0 { 0.0 } else { 2.0 - self.contribution.abs().log10().floor() };
        format!("{:+.*}", places.clamp(0.0, 6.0) as usize, self.contribution)
    }
}

#[test]
fn only_reasons_are_shown_as_such() {
    let json = r#"[{"feature":"a","contribution":1234.5678},{"feature":"b","contribution":0},{"feature":"c","contribution":-0.031249}]"#;
    assert_eq!(in_brief(&parse(json).unwrap()), "a +1235, b +0, c -0.0312");
    for other in ["[]", r#"[["a",1]]"#, r#"[{"feature":"a"}]"#, r#"[{"feature":"a","contribution":1,"more":2}]"#] {
        assert!(parse(other).is_none(), "{other}");
    }
}

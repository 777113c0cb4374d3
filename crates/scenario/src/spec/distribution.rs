//! Numbers and sizes that a scenario may give as a constant or as a random distribution.

use std::marker::PhantomData;

use bytesize::ByteSize;
use rand::{Rng, RngExt};
use rand_distr::StandardNormal;
use serde::Deserialize;
use toml::{Table, Value};

/// A value type of a [`Distribution`]: `f64` for plain numbers, [`ByteSize`] for sizes.
pub trait Quantity {
    /// Parses one TOML scalar.
    fn parse_scalar(value: &Value) -> Result<f64, String>;
    /// Converts a sample to the value type.
    fn from_sample(sample: f64) -> Self;
}

impl Quantity for f64 {
    fn parse_scalar(value: &Value) -> Result<f64, String> {
        match value {
            Value::Integer(number) if *number >= 0 => Ok(*number as f64),
            Value::Float(number) if number.is_finite() && *number >= 0.0 => Ok(*number),
            _ => Err(format!("expected a finite, non-negative number, found {value}")),
        }
    }

    fn from_sample(sample: f64) -> Self {
        sample
    }
}

impl Quantity for ByteSize {
    fn parse_scalar(value: &Value) -> Result<f64, String> {
        match value.as_str() {
            Some(text) => match text.parse::<ByteSize>() {
                Ok(size) => Ok(size.as_u64() as f64),
                Err(error) => Err(format!("invalid size {value}: {error}")),
            },
            None => f64::parse_scalar(value),
        }
    }

    fn from_sample(sample: f64) -> Self {
        ByteSize(sample.round() as u64)
    }
}

/// A non-negative constant, or one of `{ uniform = [a, b] }`, `{ lognormal = { median, sigma }, max }`,
/// `{ pareto = { min, alpha }, max }` and `{ mix = [[weight, value], ...] }`.
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "Value", bound = "T: Quantity")]
pub struct Distribution<T> {
    shape: Shape,
    quantity: PhantomData<T>,
}

#[derive(Clone, Debug)]
enum Shape {
    Constant(f64),
    Uniform {
        min: f64,
        max: f64,
    },
    LogNormal {
        median: f64,
        sigma: f64,
        max: f64,
    },
    Pareto {
        min: f64,
        alpha: f64,
        max: f64,
    },
    /// Weights are normalized to a sum of one.
    Mix(Vec<(f64, Shape)>),
}

impl<T: Quantity> Distribution<T> {
    /// Draws one value.
    pub fn sample(&self, rng: &mut impl Rng) -> T {
        T::from_sample(self.shape.sample(rng))
    }

    /// Returns an upper bound of all samples.
    pub fn get_max(&self) -> T {
        T::from_sample(self.shape.get_max())
    }
}

impl<T> Default for Distribution<T> {
    fn default() -> Self {
        Self { shape: Shape::Constant(0.0), quantity: PhantomData }
    }
}

impl<T: Quantity> TryFrom<Value> for Distribution<T> {
    type Error = String;

    fn try_from(value: Value) -> Result<Self, String> {
        Ok(Self { shape: parse_shape::<T>(&value)?, quantity: PhantomData })
    }
}

impl Shape {
    fn sample(&self, rng: &mut impl Rng) -> f64 {
        match self {
            Self::Constant(value) => *value,
            Self::Uniform { min, max } => min + (max - min) * rng.random::<f64>(),
            Self::LogNormal { median, sigma, max } => {
                (median * (sigma * rng.sample::<f64, _>(StandardNormal)).exp()).min(*max)
            }
            Self::Pareto { min, alpha, max } => {
                (min * (1.0 - rng.random::<f64>()).powf(-1.0 / alpha)).min(*max)
            }
            Self::Mix(components) => {
                let mut remainder = rng.random::<f64>();
                let selected = components.iter().position(|(weight, _)| {
                    remainder -= weight;
                    remainder < 0.0
                });
                // Rounding can leave a remainder after the last weight.
                components[selected.unwrap_or(components.len() - 1)].1.sample(rng)
            }
        }
    }

    fn get_max(&self) -> f64 {
        match self {
            Self::Constant(max)
            | Self::Uniform { max, .. }
            | Self::LogNormal { max, .. }
            | Self::Pareto { max, .. } => *max,
            Self::Mix(components) => components.iter().map(|(_, shape)| shape.get_max()).fold(0.0, f64::max),
        }
    }
}

fn parse_shape<T: Quantity>(value: &Value) -> Result<Shape, String> {
    let Some(table) = value.as_table() else {
        return T::parse_scalar(value).map(Shape::Constant);
    };
    if table.contains_key("uniform") {
        let [bounds] = get_fields(table, ["uniform"])?;
        let (min, max) = get_pair(bounds)?;
        let (min, max) = (T::parse_scalar(min)?, T::parse_scalar(max)?);
        if min > max {
            return Err(format!("uniform bounds {bounds} are not in ascending order"));
        }
        Ok(Shape::Uniform { min, max })
    } else if table.contains_key("lognormal") {
        let [parameters, max] = get_fields(table, ["lognormal", "max"])?;
        let [median, sigma] = get_fields(get_table(parameters)?, ["median", "sigma"])?;
        let (median, sigma) = (T::parse_scalar(median)?, f64::parse_scalar(sigma)?);
        Ok(Shape::LogNormal { median, sigma, max: T::parse_scalar(max)? })
    } else if table.contains_key("pareto") {
        let [parameters, max] = get_fields(table, ["pareto", "max"])?;
        let [min, alpha] = get_fields(get_table(parameters)?, ["min", "alpha"])?;
        let (min, alpha) = (T::parse_scalar(min)?, f64::parse_scalar(alpha)?);
        if min == 0.0 || alpha == 0.0 {
            return Err(format!("pareto needs a positive min and alpha, found {parameters}"));
        }
        Ok(Shape::Pareto { min, alpha, max: T::parse_scalar(max)? })
    } else if table.contains_key("mix") {
        let [components] = get_fields(table, ["mix"])?;
        parse_mix::<T>(components)
    } else {
        Err(format!("unknown distribution {value}; expected uniform, lognormal, pareto or mix"))
    }
}

fn parse_mix<T: Quantity>(value: &Value) -> Result<Shape, String> {
    let entries =
        value.as_array().ok_or_else(|| format!("expected [[weight, value], ...], found {value}"))?;
    let mut components = Vec::new();
    for entry in entries {
        let (weight, shape) = get_pair(entry)?;
        components.push((f64::parse_scalar(weight)?, parse_shape::<T>(shape)?));
    }
    components.retain(|(weight, _)| *weight > 0.0);
    if components.is_empty() {
        return Err(format!("mix {value} has no positive weight"));
    }
    let total_weight: f64 = components.iter().map(|(weight, _)| weight).sum();
    Ok(Shape::Mix(components.into_iter().map(|(weight, shape)| (weight / total_weight, shape)).collect()))
}

/// Returns the values of `keys`, which must be exactly the keys of `table`.
fn get_fields<'a, const N: usize>(table: &'a Table, keys: [&str; N]) -> Result<[&'a Value; N], String> {
    if let Some(key) = table.keys().find(|key| !keys.contains(&key.as_str())) {
        return Err(format!("unknown key `{key}`, expected {keys:?}"));
    }
    if let Some(key) = keys.iter().find(|key| !table.contains_key(**key)) {
        return Err(format!("missing key `{key}`"));
    }
    Ok(keys.map(|key| &table[key]))
}

fn get_table(value: &Value) -> Result<&Table, String> {
    value.as_table().ok_or_else(|| format!("expected a table, found {value}"))
}

fn get_pair(value: &Value) -> Result<(&Value, &Value), String> {
    match value.as_array().map(Vec::as_slice) {
        Some([first, second]) => Ok((first, second)),
        _ => Err(format!("expected an array of two values, found {value}")),
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_xoshiro::Xoshiro256PlusPlus;

    use super::*;

    fn parse<T: Quantity>(text: &str) -> Result<Distribution<T>, String> {
        format!("value = {text}").parse::<Table>().unwrap()["value"]
            .clone()
            .try_into()
            .map_err(|e| e.to_string())
    }

    fn get_sorted_samples(text: &str) -> Vec<f64> {
        let distribution = parse::<f64>(text).unwrap();
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(1);
        let mut samples: Vec<f64> = (0..10_000).map(|_| distribution.sample(&mut rng)).collect();
        samples.sort_by(f64::total_cmp);
        assert!(samples[9_999] <= distribution.get_max());
        samples
    }

    #[test]
    fn samples_have_the_expected_median() {
        for (text, expected_median) in [
            ("7", 7.0),
            ("{ uniform = [10, 30] }", 20.0),
            ("{ lognormal = { median = 12, sigma = 1.1 }, max = 300 }", 12.0),
            ("{ pareto = { min = 5, alpha = 1 }, max = 100 }", 10.0),
            ("{ mix = [[1, 0], [3, { uniform = [0, 30] }]] }", 10.0),
        ] {
            let median = get_sorted_samples(text)[5_000];
            assert!((median / expected_median - 1.0).abs() < 0.06, "{text}: median {median}");
        }
    }

    #[test]
    fn sizes_accept_units_and_numbers_do_not() {
        assert_eq!(
            parse::<ByteSize>(r#"{ uniform = ["1 KB", "2 MiB"] }"#).unwrap().get_max(),
            ByteSize::mib(2)
        );
        assert!(parse::<f64>(r#""2 MB""#).unwrap_err().contains("non-negative number"));
    }

    #[test]
    fn invalid_distributions_name_the_cause() {
        for (text, expected_message) in [
            ("-1", "non-negative"),
            ("{ uniform = [3, 1] }", "ascending"),
            ("{ uniform = [1, 3], max = 2 }", "unknown key `max`"),
            ("{ lognormal = { median = 1, sigma = 1 } }", "missing key `max`"),
            ("{ mix = [] }", "no positive weight"),
            ("{ normal = 1 }", "unknown distribution"),
        ] {
            let message = parse::<f64>(text).unwrap_err();
            assert!(message.contains(expected_message), "{text}: {message}");
        }
    }
}

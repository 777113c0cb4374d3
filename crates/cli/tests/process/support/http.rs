use std::sync::LazyLock;

use serde_json::Value;
use ureq::http::{Request, Response};
use ureq::{Agent, AsSendBody, Body};

use super::RunningNode;
use super::process::{TIMEOUT, wait_until};

static DESCRIPTION: LazyLock<Value> =
    LazyLock::new(|| serde_json::from_str(include_str!("../../../../node/src/api/openapi.json")).unwrap());

/// Every request through these methods asserts that the OpenAPI description lists its response.
impl RunningNode {
    #[track_caller]
    pub fn send_request(
        &self,
        method: &str,
        target: &str,
        headers: &[(&str, &str)],
        body: impl AsSendBody,
    ) -> Response<Body> {
        let config =
            Agent::config_builder().proxy(None).http_status_as_error(false).timeout_global(Some(TIMEOUT));
        let request = Request::builder().method(method).uri(format!("http://{}{target}", self.api_address));
        let request = headers.iter().fold(request, |request, (name, value)| request.header(*name, *value));
        let response = Agent::from(config.build()).run(request.body(body).unwrap()).unwrap();
        check_response(method, target, response)
    }

    #[track_caller]
    pub fn get_json(&self, target: &str) -> (u16, Value) {
        read_json(self.send_request("GET", target, &[], ()))
    }

    #[track_caller]
    pub fn get_bytes(&self, target: &str) -> Vec<u8> {
        let mut response = self.send_request("GET", target, &[], ());
        assert_eq!(response.status(), 200);
        response.body_mut().with_config().read_to_vec().unwrap()
    }

    #[track_caller]
    pub fn get_status(&self) -> Value {
        self.get_json("/v1/status").1
    }

    #[track_caller]
    pub fn wait_for_status(&self, condition: impl Fn(&Value) -> bool) -> Value {
        wait_until(|| Some(self.get_status()).filter(&condition))
    }

    #[track_caller]
    pub fn post_blocks(&self, records: impl AsSendBody) -> (u16, Value) {
        read_json(self.send_request("POST", "/v1/blocks", &[], records))
    }
}

fn read_json(mut response: Response<Body>) -> (u16, Value) {
    (response.status().as_u16(), response.body_mut().read_json().unwrap())
}

#[track_caller]
fn check_response(method: &str, target: &str, response: Response<Body>) -> Response<Body> {
    let path = target.split('?').next().unwrap();
    let path = match path.strip_prefix("/v1/blocks/") {
        Some(suffix) if suffix.ends_with("/proof") => "/v1/blocks/{height}/proof",
        Some(_) => "/v1/blocks/{height}",
        None if path.starts_with("/v1/headers/") => "/v1/headers/{height}",
        None => path,
    };
    let (parts, mut body) = response.into_parts();
    let media_type = body.mime_type().unwrap();
    let responses = &DESCRIPTION["paths"][path][method.to_lowercase()]["responses"];
    let content = &resolve_reference(&responses[parts.status.as_str()])["content"][media_type];
    assert!(content.is_object(), "{method} {path} has no response {} of type {media_type}", parts.status);
    if let Some(schema) = content.get("schema") {
        let bytes = body.read_to_vec().unwrap();
        check_value(target, &serde_json::from_slice(&bytes).unwrap(), schema);
        body = Body::builder().data(bytes);
    }
    Response::from_parts(parts, body)
}

fn resolve_reference(value: &Value) -> &Value {
    value["$ref"].as_str().map_or(value, |reference| DESCRIPTION.pointer(&reference[1..]).unwrap())
}

/// Stricter than JSON Schema: a property that the description does not list is an error.
fn check_value(location: &str, value: &Value, schema: &Value) {
    let schema = resolve_reference(schema);
    let type_name = match value {
        Value::Null => "null",
        Value::Bool(_) => "boolean",
        Value::Number(number) if number.is_f64() => "number",
        Value::Number(_) => "integer",
        Value::String(_) => "string",
        Value::Array(_) => "array",
        Value::Object(_) => "object",
    };
    let types = &schema["type"];
    let is_allowed =
        types == type_name || types.as_array().is_some_and(|types| types.contains(&type_name.into()));
    assert!(is_allowed, "{location} is {value}, but openapi.json gives the type {types}");
    for name in schema["required"].as_array().filter(|_| value.is_object()).into_iter().flatten() {
        assert!(value.get(name.as_str().unwrap()).is_some(), "{location} lacks {name}");
    }
    for item in value.as_array().into_iter().flatten() {
        check_value(location, item, &schema["items"]);
    }
    if let Some(properties) = schema.get("properties") {
        for (name, property) in value.as_object().into_iter().flatten() {
            check_value(&format!("{location}.{name}"), property, &properties[name]);
        }
    }
}

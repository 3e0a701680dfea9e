//! Reads a call's arguments. The library's own reader names none that is wrong. Its macros know this one by its name.

use std::borrow::Cow;

use rmcp::ErrorData;
use rmcp::handler::server::common::FromContextPart;
use rmcp::handler::server::tool::ToolCallContext;
use rmcp::schemars::{JsonSchema, Schema, SchemaGenerator};
use serde::de::DeserializeOwned;
use serde_json::Value;

pub struct Parameters<T>(pub T);

impl<S, T: DeserializeOwned> FromContextPart<ToolCallContext<'_, S>> for Parameters<T> {
    fn from_context_part(context: &mut ToolCallContext<S>) -> Result<Self, ErrorData> {
        let mut arguments = context.arguments.take().unwrap_or_default();
        // By JSON Schema, 2.0 is an integer.
        for value in arguments.values_mut().filter(|it| it.is_f64()) {
            if let Some(whole) = value.as_f64().filter(|&it| it as u64 as f64 == it) {
                *value = (whole as u64).into();
            }
        }
        serde_path_to_error::deserialize(Value::Object(arguments)).map(Self).map_err(|cause| {
            ErrorData::invalid_params(format!("failed to deserialize parameters: {cause}"), None)
        })
    }
}

impl<T: JsonSchema> JsonSchema for Parameters<T> {
    fn schema_name() -> Cow<'static, str> {
        T::schema_name()
    }

    fn json_schema(generator: &mut SchemaGenerator) -> Schema {
        T::json_schema(generator)
    }
}

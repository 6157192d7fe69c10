"""The OpenAPI description, generated from the route table."""

from typing import Any

import msgspec

from wattlease.api.errors import HTTP_STATUS, Error
from wattlease.api.parsing import path_type, rest_type
from wattlease.api.routes import CALL_HEADER, EXPIRES_HEADER, ROUTES, WAITED_HEADER, Route
from wattlease.model.access import Identity

Json = dict[str, Any]

_SCHEMAS = "#/components/schemas/"
_CALL_HEADERS = [
    {"name": name, "in": "header", "required": False, "schema": {"type": kind}, "description": text}
    for name, kind, text in (
        (CALL_HEADER, "string", "A random id. A repeat that has it gets the first answer"),
        (EXPIRES_HEADER, "number", "In seconds since 1970. A copy that comes later does nothing"),
        (WAITED_HEADER, "number", "Seconds since the first try, from which a deadline then runs"),
    )
]


def describe() -> Json:
    types = [Error, Identity]
    for route in ROUTES:
        types += [route.view, path_type(route), rest_type(route)]
    found, components = msgspec.json.schema_components(types, ref_template=_SCHEMAS + "{name}")
    schemas = dict(zip(types, found, strict=True))
    components["EventRequest"]["oneOf"] = [
        {"required": [name], "properties": {name: {"type": "number"}}}
        for name in ("drop_mw", "limit_mw")
    ]
    paths = _plain_paths(schemas)
    for route in ROUTES:
        operation = _operation(route, schemas, components)
        paths.setdefault(route.path, {})[route.method.lower()] = operation
    return {
        "openapi": "3.1.0",
        "info": {"title": "wattlease", "version": "1"},
        "security": [{"token": []}],
        "paths": paths,
        "components": {
            "schemas": _with_portable_patterns(components),
            "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
        },
    }


def _operation(route: Route, schemas: dict[Any, Json], components: Json) -> Json:
    def parameters(kind: type, place: str) -> list[Json]:
        schema = components.pop(schemas[kind]["$ref"].removeprefix(_SCHEMAS))
        return [
            {"name": name, "in": place, "required": name in schema["required"], "schema": field}
            for name, field in _with_portable_patterns(schema["properties"]).items()
        ]

    operation: Json = {
        "operationId": route.request.__name__,
        "summary": route.summary,
        "description": f"Roles: {', '.join(route.roles)}. Rate limit: `{route.lane}`.",
        "parameters": parameters(path_type(route), "path"),
        "responses": _responses(schemas[route.view], schemas[Error]),
    }
    if route.changes:
        operation["parameters"] += _CALL_HEADERS
    rest = rest_type(route)
    if route.has_body:
        required = any(field.required for field in msgspec.structs.fields(rest))
        operation["requestBody"] = {"required": required, "content": _content(schemas[rest])}
    else:
        operation["parameters"] += parameters(rest, "query")
    return operation


def _plain_paths(schemas: dict[Any, Json]) -> Json:
    def get(summary: str, view: Json, **more: Any) -> Json:
        return {"get": {"summary": summary, "responses": _responses(view, schemas[Error]), **more}}

    anything = {"type": "object"}
    return {
        "/v1/whoami": get("The token's name and role", schemas[Identity]),
        "/liveness": get("Whether this controller's event loop runs", anything, security=[]),
        "/readiness": get("Whether this controller can serve requests", anything, security=[]),
    }


def _responses(view: Json, error: Json) -> Json:
    errors = {
        str(status): {"description": code, "content": _content(error)}
        for code, status in HTTP_STATUS.items()
    }
    return {"200": {"description": "the answer", "content": _content(view)}, **errors}


def _content(schema: Json) -> Json:
    return {"application/json": {"schema": schema}}


def _with_portable_patterns(schema: Any) -> Any:
    """JSON Schema's patterns are ECMAScript's, which ends the text with `$` and has no `\\Z`."""
    if isinstance(schema, list):
        return [_with_portable_patterns(item) for item in schema]
    if not isinstance(schema, dict):
        return schema
    return {
        key: value.replace(r"\Z", "$") if key == "pattern" else _with_portable_patterns(value)
        for key, value in schema.items()
    }

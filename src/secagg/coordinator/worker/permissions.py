"""Which role may use which route of the site port. A route without a row is refused to all."""

from aiohttp import web

from secagg.identity.certificates import Role
from secagg.transport.errors import ErrorCode, RequestError

_SITES: tuple[Role, ...] = ("site",)
_OPERATORS: tuple[Role, ...] = ("operator",)
_CLIENTS = _SITES + _OPERATORS
_JOB_PREFIX = "/v1/jobs/{job}"

ROLES_BY_ROUTE: dict[tuple[str, str], tuple[Role, ...]] = {
    ("GET", "/v1/session"): _SITES,
    ("GET", "/v1/tasks/{task_id}/session"): _SITES,
    ("POST", "/v1/uploads/{run}"): _SITES,
    ("PUT", "/v1/uploads/{run}"): _SITES,
    ("PUT", "/v1/uploads/{run}/ending"): _SITES,
    ("POST", "/v1/probe"): _CLIENTS,
    ("GET", "/v1/head"): _CLIENTS,
    ("GET", "/v1/versions"): _CLIENTS,
    ("GET", "/v1/versions/{version}/{part}"): _CLIENTS,
    ("GET", "/v1/versions/{version}/base"): _CLIENTS,
    ("GET", "/v1/versions/{version}/frozen/{digest}"): _CLIENTS,
    ("GET", "/v1/catch-ups/{base}/{version}"): _CLIENTS,
    ("GET", "/v1/catch-ups/{base}/{version}/{digest}"): _CLIENTS,
    ("GET", "/v1/evidence"): _CLIENTS,
    ("GET", "/v1/tags"): _CLIENTS,
    ("GET", "/v1/policy"): _CLIENTS,
    ("GET", "/v1/rosters/{digest}"): _CLIENTS,
    ("GET", "/v1/credentials"): _CLIENTS,
    ("GET", "/v1/attempts"): _CLIENTS,
    ("GET", "/v1/privacy"): _CLIENTS,
    ("GET", "/v1/status"): _CLIENTS,
    ("GET", "/v1/storage"): _CLIENTS,
    ("GET", "/v1/supervisor"): _CLIENTS,
    ("GET", "/v1/audit"): _CLIENTS,
    ("GET", "/v1/tasks"): _CLIENTS,
    ("GET", "/v1/tasks/{task_id}/outcome"): _CLIENTS,
    ("GET", "/v1/tasks/parts/{digest}"): _CLIENTS,
    ("GET", "/v1/tasks/files/{digest}"): _CLIENTS,
    # The states in its entries hold the size sum and the bound sum, which no site may learn.
    ("GET", "/v1/ledger"): _OPERATORS,
    ("GET", "/v1/rosters"): _OPERATORS,
    ("GET", "/v1/renewals/{digest}"): _OPERATORS,
    ("GET", "/v1/archive/held"): _OPERATORS,
    ("GET", "/v1/replicas"): _OPERATORS,
    ("GET", "/v1/vote"): _OPERATORS,
    ("PUT", "/v1/bases/{digest}"): _OPERATORS,
    ("POST", "/v1/commands"): _OPERATORS,
    ("POST", "/v1/tasks"): _OPERATORS,
    ("POST", "/v1/tasks/{task_id}/cancel"): _OPERATORS,
    ("PUT", "/v1/tasks/files/{digest}"): _OPERATORS,
}
"""By method and by the path of the default job. Every other job has the same permissions."""


def require_permission(request: web.Request, role: Role) -> None:
    """The matched route decides, because the request's own path can be spelled in many ways."""
    if (resource := request.match_info.route.resource) is None:
        return  # No route matches, so the router answers with 404 or 405.
    method = "GET" if request.method == "HEAD" else request.method
    path = resource.canonical.replace(_JOB_PREFIX, "/v1")
    if role not in (roles := ROLES_BY_ROUTE.get((method, path), ())):
        holder = {_OPERATORS: "only an operator", _SITES: "only a site"}.get(roles, "no client")
        raise RequestError(
            ErrorCode.FORBIDDEN, f"{holder} may {method} {path}, but this directory has role={role}"
        )

"""Messages of a task session: one WebSocket between a site and a node, for one task.

The node only relays them to the leader. After a reconnection, the leader repeats the site's
pending requests, and the site repeats its answers.
"""

from secagg.protocol.messages import (
    Confirmation,
    ConfirmRequest,
    KeysAnswer,
    MemberKeys,
    Message,
    RevealAnswer,
    RevealRequest,
    SharesAnswer,
    SharesRequest,
)
from secagg.protocol.tasks.records import TaskExclusion
from secagg.protocol.tasks.request import AuthorizedTask
from secagg.protocol.wire import Count, Digest


def get_task_session_path(task_id_text: str) -> str:
    return f"/v1/tasks/{task_id_text}/session"


class TaskInvitation(Message, frozen=True):
    """The first message of every session."""

    task: AuthorizedTask


class TaskAcceptance(Message, frozen=True):
    """The site's owner has named the task. Its function does not run yet."""


class ComputeRequest(Message, frozen=True):
    """The site runs its function, once, with the timeout of the task's request."""


class LayoutAnswer(Message, frozen=True):
    """The site's values are frozen from here on. Their names and shapes are not secret."""

    encoded_layout: bytes


class TaskKeysRequest(Message, frozen=True):
    """Starts an attempt, which replaces the site's previous one."""

    descriptor: bytes


class PartRequest(Message, frozen=True):
    """Asks for one part of the upload, which is masked with the neighbors in `participants`."""

    run: Digest
    participants: bytes
    part_index: Count


class PartAnswer(Message, frozen=True):
    run: Digest
    part_index: Count
    data: bytes
    ending: bytes = b""
    """With the last part: the bundle of the self-mask secret, then the upload's digest."""


class UploadReceipt(Message, frozen=True):
    """A majority of replicas has stored the uploads of the site's group. It needs no answer."""

    run: Digest


class TaskWithdrawal(Message, frozen=True):
    """The site takes no further part in the task."""

    reason: TaskExclusion


class TaskDismissal(Message, frozen=True):
    """The leader omits the site from the task."""

    reason: TaskExclusion
    encoded_layout: bytes = b""
    """With `OTHER_LAYOUT`: the layout of the sum."""


RunRequest = SharesRequest | MemberKeys | PartRequest | ConfirmRequest | RevealRequest
RunAnswer = KeysAnswer | SharesAnswer | PartAnswer | Confirmation | RevealAnswer
LeaderMessage = (
    TaskInvitation | ComputeRequest | TaskKeysRequest | RunRequest | UploadReceipt | TaskDismissal
)
TaskAnswer = TaskAcceptance | LayoutAnswer | RunAnswer | TaskWithdrawal

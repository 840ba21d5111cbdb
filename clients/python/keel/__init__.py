"""A client for Keel. It hides terms, generations and the failures of brokers."""

from .client import Client
from .consumer import Consumer
from .descriptions import TopicLag, TopicSize
from .errors import KeelError
from .producer import Producer
from .records import Batch, Record

__all__ = ["Batch", "Client", "Consumer", "KeelError", "Producer", "Record", "TopicLag", "TopicSize"]

import pytest

from harness import Cluster
from harness.kafka import Kafka

from .topics import Topic


@pytest.fixture(scope="package")
def broker(tmp_path_factory):
    with Kafka(tmp_path_factory.mktemp("kafka")) as broker:
        yield broker


@pytest.fixture(scope="package")
def cluster(broker, tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), 3, BATON_KAFKA_BUS=broker.address) as cluster:
        yield cluster


@pytest.fixture
def topic(broker, tmp_path):
    return Topic(broker, tmp_path, partitions=3)

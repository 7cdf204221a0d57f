#include "daemon/http_server.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <deque>

#include "daemon/prometheus_text.h"
#include "simulation/runtime/simulated_world.h"

namespace nyala::daemon {
namespace {

using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

constexpr char kAddress[] = "server:8000";

struct HttpConnection final : StreamHandler {
  explicit HttpConnection(const Runtime& runtime) : stream(runtime.network.Connect(kAddress)) {
    stream->Start(*this);
  }

  std::span<char> GetReadBuffer() override { return buffer; }
  void OnBytesRead(size_t byte_count) override { response.append(buffer.data(), byte_count); }
  void OnWriteQueueEmpty() override {}
  void OnClosed(absl::Status) override { is_closed = true; }

  std::unique_ptr<Stream> stream;
  std::array<char, 4096> buffer{};
  std::string response;
  bool is_closed = false;
};

class HttpServerTest : public testing::Test {
 protected:
  HttpConnection& Connect() { return connections_.emplace_back(client_node_.runtime()); }

  std::string Fetch(const std::string& request) {
    HttpConnection& connection = Connect();
    connection.stream->Write({SharedBuffer(request)});
    EXPECT_TRUE(world_.RunUntil([&] { return connection.is_closed; }, 5s));
    return connection.response;
  }

  simulation::SimulatedWorld world_{1};
  simulation::SimulatedNode& client_node_ = world_.AddNode("client");
  const std::unique_ptr<HttpServer> server_ = *HttpServer::Listen(
      world_.AddNode("server").runtime(), kAddress, [](const std::string& path) {
        return HttpResponse{200, path == "/large" ? std::string(4 * kMiB, 'x') + "end" : path};
      });
  std::deque<HttpConnection> connections_;
};

TEST_F(HttpServerTest, AnswersGetAndHead) {
  const std::string response = Fetch("GET /metrics?name=x HTTP/1.1\r\nHost: server\r\n\r\n");
  EXPECT_THAT(response, StartsWith("HTTP/1.1 200 OK\r\n"));
  EXPECT_THAT(response, HasSubstr("Content-Length: 8\r\n"));
  EXPECT_THAT(response, EndsWith("\r\n\r\n/metrics"));
  EXPECT_THAT(Fetch("HEAD /metrics HTTP/1.1\r\n\r\n"), EndsWith("\r\n\r\n"));
  EXPECT_TRUE(Fetch("GET /large HTTP/1.0\r\n\r\n").ends_with("end"));
}

TEST_F(HttpServerTest, WaitsForARequestThatArrivesInPieces) {
  HttpConnection& connection = Connect();
  for (const char byte : std::string("GET /healthz HTTP/1.1\r\nHost: server\r\n\r\n")) {
    connection.stream->Write({SharedBuffer(std::string(1, byte))});
    world_.RunFor(10ms);
  }
  EXPECT_THAT(connection.response, EndsWith("/healthz"));
}

TEST_F(HttpServerTest, RefusesBadRequests) {
  EXPECT_THAT(Fetch("DELETE / HTTP/1.1\r\n\r\n"), StartsWith("HTTP/1.1 405"));
  EXPECT_THAT(Fetch("\x16\x03\x01 not HTTP\r\n\r\n"), StartsWith("HTTP/1.1 400"));
  EXPECT_THAT(Fetch("GET /" + std::string(17 * kKiB, 'x')), StartsWith("HTTP/1.1 400"));
}

TEST_F(HttpServerTest, IdleConnectionsAreBoundedAndBlockNoRequest) {
  const auto count_open_connections = [&] {
    return std::ranges::count(connections_, false, &HttpConnection::is_closed);
  };
  for (int index = 0; index < 200; ++index) Connect();
  world_.RunFor(1s);
  EXPECT_EQ(count_open_connections(), HttpServerOptions().max_connection_count);
  EXPECT_THAT(Fetch("GET / HTTP/1.1\r\n\r\n"), StartsWith("HTTP/1.1 200"));
  world_.RunFor(HttpServerOptions().connection_timeout);
  EXPECT_EQ(count_open_connections(), 0);
}

TEST(PrometheusTextTest, WritesOneTypeLinePerFamily) {
  Metrics metrics;
  metrics.GetMetric("replicas").Set(3);
  metrics.CountEvent("rows_total{table=\"a\"}");
  metrics.CountEvent("rows_total{table=\"b\"}");
  EXPECT_EQ(FormatMetrics(metrics.GetValues()),
            "# TYPE nyala_replicas gauge\n"
            "nyala_replicas 3\n"
            "# TYPE nyala_rows_total counter\n"
            "nyala_rows_total{table=\"a\"} 1\n"
            "nyala_rows_total{table=\"b\"} 1\n");
  EXPECT_THAT(FormatProcessMetrics(1'800'000'000'500'000'000),
              HasSubstr("\nnyala_process_start_time_seconds 1800000000.5\n"));
}

}  // namespace
}  // namespace nyala::daemon

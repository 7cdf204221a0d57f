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
      world_.AddNode("server").runtime(), kAddress,
      [this](const HttpRequest& request, const PeerIdentity&, HttpResponder respond) {
        if (request.path == "/deferred") return deferred_responders_.push_back(std::move(respond));
        respond({200, request.path == "/large" ? std::string(4 * kMiB, 'x') + "end"
                                               : request.path + request.GetParameter("q")});
      });
  std::deque<HttpConnection> connections_;
  std::vector<HttpResponder> deferred_responders_;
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

TEST_F(HttpServerTest, DecodesTheQueryOfAForm) {
  EXPECT_THAT(Fetch("GET /?page=2&q=a+b%2B%26 HTTP/1.1\r\n\r\n"), EndsWith("/a b+&"));
}

TEST_F(HttpServerTest, DeferredResponseIsSentUnlessItsConnectionHasClosed) {
  for (const Duration delay : {HttpServerOptions().connection_timeout + 1s, Duration(1s)}) {
    Connect().stream->Write({SharedBuffer(std::string("GET /deferred HTTP/1.1\r\n\r\n"))});
    world_.RunFor(delay);
    deferred_responders_.back()({200, "late"});
    world_.RunFor(1s);
  }
  EXPECT_EQ(connections_[0].response, "");
  EXPECT_THAT(connections_[1].response, EndsWith("late"));
}

TEST_F(HttpServerTest, RefusesBadRequests) {
  EXPECT_THAT(Fetch("GET /?q=%zz HTTP/1.1\r\n\r\n"), StartsWith("HTTP/1.1 400"));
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

TEST(PrometheusTextTest, WritesCumulativeBuckets) {
  Metrics metrics;
  Histogram& histogram = metrics.GetHistogram("wait_seconds" + FormatLabels({{"a", "\""}}));
  for (const Duration duration : {0ms, 3ms, 3ms, 60'000ms}) histogram.RecordDuration(duration);
  const std::string text = FormatHistograms(metrics.ListHistograms());
  for (const char* line :
       {R"(_bucket{a="\"",le="0.000125"} 1)", R"(le="0.002"} 1)", R"(le="0.004"} 3)",
        R"(le="16.384"} 3)", R"(le="+Inf"} 4)", R"(_sum{a="\""} 60.006)", R"(_count{a="\""} 4)"}) {
    EXPECT_THAT(text, HasSubstr(std::string(line) + "\n"));
  }
  EXPECT_NEAR(Histogram::EstimateQuantileSeconds(histogram.GetCounts(), 0.5), 0.003, 1e-9);
}

TEST(PrometheusTextTest, WritesOneTypeLinePerFamily) {
  Metrics metrics;
  metrics.GetMetric("replicas").Set(3);
  metrics.CountEvent("rows_total{table=\"a\"}");
  metrics.CountEvent("rows_total{table=\"b\"}");
  metrics.GetMetric("wait_microseconds").Set(1500);
  const std::string text = FormatMetrics(metrics.GetValues(), "master");
  EXPECT_THAT(text, HasSubstr("\nnyala_wait_seconds 0.0015\n"));
  EXPECT_THAT(text, HasSubstr("\nnyala_master_requested_moves_total 0\n"));
  EXPECT_THAT(text, HasSubstr("# TYPE nyala_replicas gauge\n"
                              "nyala_replicas 3\n"));
  EXPECT_THAT(text, HasSubstr("# TYPE nyala_rows_total counter\n"
                              "nyala_rows_total{table=\"a\"} 1\n"
                              "nyala_rows_total{table=\"b\"} 1\n"));
  EXPECT_THAT(FormatProcessMetrics(1'800'000'000'500'000'000),
              HasSubstr("\nnyala_process_start_time_seconds 1800000000.5\n"));
}

}  // namespace
}  // namespace nyala::daemon

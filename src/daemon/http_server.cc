#include "daemon/http_server.h"

#include <map>
#include <sstream>
#include <utility>

#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/write.hpp>

#include "base/callback_guard.h"
#include "base/check.h"
#include "daemon/request_target.h"

namespace nyala::daemon {
namespace {

namespace http = boost::beast::http;

class BeastHttpServer final : public HttpServer {
 public:
  BeastHttpServer(const Runtime& runtime, Handler handler, HttpServerOptions options)
      : runtime_(runtime), handler_(std::move(handler)), options_(options) {}

  absl::Status StartListening(const std::string& address) {
    NYALA_ASSIGN_OR_RETURN(listener_,
                           runtime_.network.Listen(address, [this](std::unique_ptr<Stream> stream) {
                             if (connections_.size() >= options_.max_connection_count) {
                               connections_.erase(connections_.begin());
                             }
                             const uint64_t id = next_connection_id_++;
                             connections_.try_emplace(id, *this, id, std::move(stream));
                           }));
    return absl::OkStatus();
  }

  std::string GetAddress() const override { return listener_->GetAddress(); }

 private:
  class Connection final : private StreamHandler {
   public:
    Connection(BeastHttpServer& server, uint64_t id, std::unique_ptr<Stream> stream)
        : server_(server),
          id_(id),
          input_(server.options_.max_header_bytes + 1, '\0'),
          timer_(server.runtime_.executor),
          stream_(std::move(stream)) {
      timer_.Start(server.runtime_.clock.GetMonotonicTime() + server.options_.connection_timeout,
                   [this] { Close(); });
      stream_->Start(*this);
    }

   private:
    std::span<char> GetReadBuffer() override { return std::span(input_).subspan(input_bytes_); }

    void OnBytesRead(size_t byte_count) override {
      if (has_request_) return;
      input_bytes_ += byte_count;
      http::request_parser<http::empty_body> parser;
      parser.header_limit(server_.options_.max_header_bytes);
      boost::beast::error_code error;
      parser.put(boost::asio::buffer(input_.data(), input_bytes_), error);
      if (error == http::error::need_more && input_bytes_ < input_.size()) return;
      has_request_ = true;
      input_bytes_ = 0;
      if (error) return SendResponse({400, "malformed or oversized request header\n"});
      HandleRequest(parser.get());
    }

    void OnWriteQueueEmpty() override {
      if (has_responded_) Close();
    }

    void OnClosed(absl::Status) override { Close(); }

    void HandleRequest(const http::request<http::empty_body>& header) {
      is_head_ = header.method() == http::verb::head;
      if (stream_->GetPeerRole() == PeerRole::kNone) {
        return SendResponse({403, "the certificate has no role\n"});
      }
      if (header.method() != http::verb::get && !is_head_) {
        return SendResponse({405, "only GET and HEAD are supported\n"});
      }
      const std::optional<HttpRequest> request = ParseRequestTarget(header.target());
      if (!request) return SendResponse({400, "malformed path or query\n"});
      server_.handler_(*request, stream_->GetPeerIdentity(),
                       [this, token = guard_.GetToken()](HttpResponse response) {
                         if (!token.IsCancelled()) SendResponse(std::move(response));
                       });
    }

    void SendResponse(HttpResponse response) {
      has_responded_ = true;
      http::response<http::empty_body> header;
      header.result(response.status_code);
      header.keep_alive(false);
      header.content_length(response.body.size());
      header.set(http::field::allow, "GET, HEAD");
      header.set(http::field::cache_control, "no-store");
      header.set(http::field::content_type, response.content_type);
      header.set("X-Content-Type-Options", "nosniff");
      std::ostringstream output;
      output << header.base();
      stream_->Write({SharedBuffer(output.str()),
                      is_head_ ? SharedBuffer() : SharedBuffer(std::move(response.body))});
      if (stream_->GetQueuedWriteBytes() == 0) Close();
    }

    // Destroys this connection.
    void Close() { server_.connections_.erase(uint64_t{id_}); }

    BeastHttpServer& server_;
    const uint64_t id_;
    std::string input_;
    size_t input_bytes_ = 0;
    bool has_request_ = false;
    bool is_head_ = false;
    bool has_responded_ = false;
    CallbackGuard guard_;
    Timer timer_;
    std::unique_ptr<Stream> stream_;
  };

  const Runtime runtime_;
  Handler handler_;
  const HttpServerOptions options_;
  std::map<uint64_t, Connection> connections_;  // Oldest first.
  uint64_t next_connection_id_ = 1;
  std::unique_ptr<Listener> listener_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<HttpServer>> HttpServer::Listen(const Runtime& runtime,
                                                               const std::string& address,
                                                               Handler handler,
                                                               HttpServerOptions options) {
  auto server = std::make_unique<BeastHttpServer>(runtime, std::move(handler), options);
  NYALA_RETURN_IF_ERROR(server->StartListening(address));
  return server;
}

}  // namespace nyala::daemon

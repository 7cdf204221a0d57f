// A closed client leaves no bytes for the kernel to retransmit.
#include <gtest/gtest.h>

#include <array>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "absl/strings/str_cat.h"
#include "nyala/client.h"

namespace nyala {
namespace {

using boost::asio::ip::tcp;

TEST(ConnectionResetTest, ClosingAClientResetsItsConnections) {
  boost::asio::io_context context;
  tcp::acceptor acceptor(context, {boost::asio::ip::address_v4::loopback(), 0});
  const Client client =
      *Client::Connect(absl::StrCat("127.0.0.1:", acceptor.local_endpoint().port()));
  const auto tables = client.ListTablesAsync();
  tcp::socket socket = acceptor.accept();
  std::array<char, 4096> bytes{};
  socket.read_some(boost::asio::buffer(bytes));
  client.Close();
  boost::system::error_code error;
  while (!error) socket.read_some(boost::asio::buffer(bytes), error);
  EXPECT_EQ(error, boost::asio::error::connection_reset);
}

}  // namespace
}  // namespace nyala

#nullable enable
using System;
using System.Collections.Generic;
using Kinetra.Protocol;

namespace Kinetra.Core
{
    internal sealed class Request
    {
        public Request(Operation operation, string actor, string method, byte[] body, Action<Outcome> onOutcome) =>
            (Operation, Actor, Method, Body, OnOutcome) = (operation, actor, method, body, onOutcome);

        public Operation Operation { get; }
        public string Actor { get; }
        public string Method { get; }
        public byte[] Body { get; }
        public Action<Outcome> OnOutcome { get; }
        public long DeadlineMillis { get; set; }
    }

    /// <summary>The messages that are sent at most once: those that wait for a connection, and those in flight.</summary>
    internal sealed class Requests
    {
        private const int MaxWaitingCount = 256;
        private static readonly Outcome Unavailable = new Outcome(Status.Unavailable, "no gateway is connected");

        private readonly long _timeoutMillis;
        private readonly Queue<Request> _waiting = new Queue<Request>();
        private readonly Dictionary<long, Request> _pendingById = new Dictionary<long, Request>();

        /// <summary>Set while a gateway reads frames.</summary>
        private ISocket? _socket;
        private long _maxBodySize;
        private long _nextId = 1;

        /// <summary>No lower id is pending. Deadlines rise with the ids.</summary>
        private long _oldestId = 1;

        /// <param name="timeoutMillis">Applies to the wait for a connection, and again to the result.</param>
        public Requests(long timeoutMillis) => _timeoutMillis = timeoutMillis;

        public void Add(Request request, long nowMillis)
        {
            request.DeadlineMillis = nowMillis + _timeoutMillis;
            Outcome? refusal = Outcomes.CheckName(request.Actor) ?? Outcomes.CheckName(request.Method)
                ?? (_socket == null ? null : Outcomes.CheckBodySize(request.Body, _maxBodySize));
            if (refusal == null && _socket != null)
            {
                _pendingById[_nextId] = request;
                _socket.Send(ClientFrames.EncodeRequest(_nextId++, request.Operation, request.Actor, request.Method, request.Body));
            }
            else if (refusal == null && _waiting.Count < MaxWaitingCount)
            {
                _waiting.Enqueue(request);
            }
            else
            {
                request.OnOutcome(refusal ?? Unavailable);
            }
        }

        public void Resume(ISocket socket, long maxBodySize, long nowMillis)
        {
            Poll(nowMillis);
            (_socket, _maxBodySize) = (socket, maxBodySize);
            while (_waiting.TryDequeue(out Request request))
            {
                Add(request, nowMillis);
            }
        }

        public void Suspend() => _socket = null;

        public Request? TakePending(long id) => _pendingById.Remove(id, out Request request) ? request : null;

        public void EndPending(Outcome outcome)
        {
            Suspend();
            for (; _oldestId < _nextId; _oldestId++)
            {
                TakePending(_oldestId)?.OnOutcome(outcome);
            }
        }

        /// <summary>Like <see cref="EndPending"/>, but the tells continue to wait for a refusal.</summary>
        public void EndPendingExceptTells(Outcome outcome)
        {
            Suspend();
            for (long id = _oldestId; id < _nextId; id++)
            {
                if (_pendingById.GetValueOrDefault(id)?.Operation != Operation.Tell)
                {
                    TakePending(id)?.OnOutcome(outcome);
                }
            }
        }

        public void RefuseWaiting(Outcome refusal)
        {
            while (_waiting.TryDequeue(out Request request))
            {
                request.OnOutcome(refusal);
            }
        }

        public void Poll(long nowMillis)
        {
            while (_waiting.TryPeek(out Request request) && request.DeadlineMillis <= nowMillis)
            {
                _waiting.Dequeue().OnOutcome(Unavailable);
            }
            for (; _oldestId < _nextId && !(_pendingById.GetValueOrDefault(_oldestId)?.DeadlineMillis > nowMillis); _oldestId++)
            {
                TakePending(_oldestId)?.OnOutcome(Outcomes.CreateUnknown($"no result within {_timeoutMillis} ms"));
            }
        }
    }
}

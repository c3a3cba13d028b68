--
-- PostgreSQL database dump
--


-- Dumped from database version 15.18 (Debian 15.18-0+deb12u1)
-- Dumped by pg_dump version 15.18 (Debian 15.18-0+deb12u1)

SET statement_timeout = 0;
SET lock_timeout = 0;
SET idle_in_transaction_session_timeout = 0;
SET client_encoding = 'UTF8';
SET standard_conforming_strings = on;
SELECT pg_catalog.set_config('search_path', '', false);
SET check_function_bodies = false;
SET xmloption = content;
SET client_min_messages = warning;
SET row_security = off;

SET default_tablespace = '';

SET default_table_access_method = heap;

--
-- Name: kinetra_checkpoint_v1; Type: TABLE; Schema: public; Owner: -
--

CREATE TABLE public.kinetra_checkpoint_v1 (
    kind text NOT NULL,
    name bytea NOT NULL,
    fencing_token bigint NOT NULL,
    sequence bigint NOT NULL,
    state bytea
);


--
-- Name: kinetra_host_v1; Type: TABLE; Schema: public; Owner: -
--

CREATE TABLE public.kinetra_host_v1 (
    kind text NOT NULL,
    host text NOT NULL,
    expiry_millis bigint NOT NULL
);


--
-- Name: kinetra_wake_up_v1; Type: TABLE; Schema: public; Owner: -
--

CREATE TABLE public.kinetra_wake_up_v1 (
    kind text NOT NULL,
    name bytea NOT NULL,
    due_millis bigint NOT NULL,
    wake_millis bigint NOT NULL,
    host text NOT NULL
);


--
-- Data for Name: kinetra_checkpoint_v1; Type: TABLE DATA; Schema: public; Owner: -
--

INSERT INTO public.kinetra_checkpoint_v1 VALUES ('kinetra.store_id', '\x', 0, 420040139813342351, NULL);
INSERT INTO public.kinetra_checkpoint_v1 VALUES ('wallet', '\x7730', 159259973722, 810042986783047681, '\x17000000b8a6d6b9070101dc47b7585f8bc55c0b7f3ceb7a4750aa0123040b0205636f696e730001000970757263686173657300020104000e01000003001100000000001b0000004b4e5452419dc0ff');
INSERT INTO public.kinetra_checkpoint_v1 VALUES ('wallet', '\x7731', 159259973723, 3714241022696357889, '\x17000000b8a6d6b90701011848b29c312265e1ebd29aeb708e63890123040b0205636f696e730001000970757263686173657300020104000e01000003001100000000001b0000004b4e5452419dc0ff');
INSERT INTO public.kinetra_checkpoint_v1 VALUES ('wallet', '\x7732', 159259973724, 2856054802599641089, '\x17000000b8a6d6b90701011740d800489e6fa5984b6cc797657a9f0123040b0205636f696e730001000970757263686173657300020104000e01000003001100000000001b0000004b4e5452419dc0ff');
INSERT INTO public.kinetra_checkpoint_v1 VALUES ('wallet', '\x7733', 159259973725, 1026364048347758593, '\x17000000b8a6d6b9070101a549ad04d160a7b0a995f11ae3a48bb40123040b0205636f696e730001000970757263686173657300020104000e01000003001100000000001b0000004b4e5452419dc0ff');
INSERT INTO public.kinetra_checkpoint_v1 VALUES ('wallet', '\x7734', 159259973726, 3591942035101188097, '\x17000000b8a6d6b9070101424693e7b07e83743f42c0da20170bb80123040b0205636f696e730001000970757263686173657300020104000e01000003001100000000001b0000004b4e5452419dc0ff');
INSERT INTO public.kinetra_checkpoint_v1 VALUES ('wallet', '\x7735', 159259973727, 5060789686050488321, '\x17000000b8a6d6b9070101db4c4687b6f20dfeb2a57de1f49fb7850123040b0205636f696e730001000970757263686173657300020104000e01000003001100000000001b0000004b4e5452419dc0ff');
INSERT INTO public.kinetra_checkpoint_v1 VALUES ('wallet', '\x7736', 159259973728, 116512850603671553, '\x17000000b8a6d6b9070101214c9137f8064d75f6cdc7c80b83e4850123040b0205636f696e730001000970757263686173657300020104000e01000003001100000000001b0000004b4e5452419dc0ff');
INSERT INTO public.kinetra_checkpoint_v1 VALUES ('wallet', '\x7737', 159259973729, 6136981032978612225, '\x17000000b8a6d6b9070101e64be360b601838df917c7d6d756e1890123040b0205636f696e730001000970757263686173657300020104000e01000003001100000000001b0000004b4e5452419dc0ff');
INSERT INTO public.kinetra_checkpoint_v1 VALUES ('wallet', '\x7738', 159259973730, 6126822627869720577, '\x17000000b8a6d6b9070101374e1abc6b61daed7a1ee15815d6e1960123040b0205636f696e730001000970757263686173657300020104000e01000003001100000000001b0000004b4e5452419dc0ff');
INSERT INTO public.kinetra_checkpoint_v1 VALUES ('wallet', '\x7739', 159259973731, 6637139002619068417, '\x17000000b8a6d6b9070101234fbd57a794c701aa7e3a207afd6b850123040b0205636f696e730001000970757263686173657300020104000e01000003001100000000001b0000004b4e5452419dc0ff');
INSERT INTO public.kinetra_checkpoint_v1 VALUES ('alarm', '\x61', 159259973732, 942609222548324353, '\x08000000c6e3a2cedf6800000131030b03096475654d696c6c69730001000b66697265644d696c6c69730001000a6669726564436f756e7400020004000300000000000472696e67a2a796b40dc0a9d33a0c0000004b4e5452419dc0ff');


--
-- Data for Name: kinetra_host_v1; Type: TABLE DATA; Schema: public; Owner: -
--

INSERT INTO public.kinetra_host_v1 VALUES ('kinetra.marker.ecddac59-af14-4576-9a8f-9c868def5c71.16384', '11', 1802131133298);
INSERT INTO public.kinetra_host_v1 VALUES ('kinetra.writer.00000001.16384-7728961711253459088', 'pid 8220 (88b996ad-29fb-4a5c-90c4-8f9d00291e13)', 1799539164311);


--
-- Data for Name: kinetra_wake_up_v1; Type: TABLE DATA; Schema: public; Owner: -
--

INSERT INTO public.kinetra_wake_up_v1 VALUES ('alarm', '\x61', 1799539150123, 1799539150123, '');


--
-- Name: kinetra_checkpoint_v1 kinetra_checkpoint_v1_pkey; Type: CONSTRAINT; Schema: public; Owner: -
--

ALTER TABLE ONLY public.kinetra_checkpoint_v1
    ADD CONSTRAINT kinetra_checkpoint_v1_pkey PRIMARY KEY (kind, name);


--
-- Name: kinetra_host_v1 kinetra_host_v1_pkey; Type: CONSTRAINT; Schema: public; Owner: -
--

ALTER TABLE ONLY public.kinetra_host_v1
    ADD CONSTRAINT kinetra_host_v1_pkey PRIMARY KEY (kind, host);


--
-- Name: kinetra_wake_up_v1 kinetra_wake_up_v1_pkey; Type: CONSTRAINT; Schema: public; Owner: -
--

ALTER TABLE ONLY public.kinetra_wake_up_v1
    ADD CONSTRAINT kinetra_wake_up_v1_pkey PRIMARY KEY (kind, name);


--
-- Name: kinetra_checkpoint_v1_token; Type: INDEX; Schema: public; Owner: -
--

CREATE INDEX kinetra_checkpoint_v1_token ON public.kinetra_checkpoint_v1 USING btree (fencing_token);


--
-- Name: kinetra_wake_up_v1_host; Type: INDEX; Schema: public; Owner: -
--

CREATE INDEX kinetra_wake_up_v1_host ON public.kinetra_wake_up_v1 USING btree (kind, host) WHERE (host <> ''::text);


--
-- Name: kinetra_wake_up_v1_time; Type: INDEX; Schema: public; Owner: -
--

CREATE INDEX kinetra_wake_up_v1_time ON public.kinetra_wake_up_v1 USING btree (kind, wake_millis) WHERE (wake_millis < '9223372036854775807'::bigint);


--
-- PostgreSQL database dump complete
--


